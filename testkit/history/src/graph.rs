//! "Must come before", among transactions. A cycle proves that no serial order exists.

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeRef, NodeFiltered};

use crate::{Anomaly, Dependency, Link};

pub(crate) type Node = NodeIndex;

/// When a transaction may have taken effect.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub start_us: u64,
    /// [`Span::OPEN`] if its outcome was never learned.
    pub end_us: u64,
}

impl Span {
    pub const OPEN: u64 = u64::MAX;
}

/// Besides transactions it has *junctions*, through which all of one set precede all of another
/// with an edge for each member rather than for each pair.
#[derive(Default)]
pub(crate) struct Graph<'a> {
    /// Only an edge that leaves a transaction has a dependency, and only a transaction an id.
    edges: DiGraph<Option<u64>, Option<Dependency<&'a str>>>,
    spans: Vec<(Node, Span)>,
}

impl<'a> Graph<'a> {
    pub fn transaction(&mut self, id: u64, span: Span) -> Node {
        let node = self.edges.add_node(Some(id));
        self.spans.push((node, span));
        node
    }

    pub fn junction(&mut self) -> Node {
        self.edges.add_node(None)
    }

    pub fn order(&mut self, transaction: Node, later: Node, dependency: Dependency<&'a str>) {
        self.edges.add_edge(transaction, later, Some(dependency));
    }

    pub fn lead(&mut self, junction: Node, later: Node) {
        self.edges.add_edge(junction, later, None);
    }

    /// A row of junctions, each leading to the next.
    pub fn timeline(&mut self, length: usize) -> Vec<Node> {
        let timeline: Vec<Node> = (0..length).map(|_| self.junction()).collect();
        timeline.windows(2).for_each(|pair| self.lead(pair[0], pair[1]));
        timeline
    }

    fn order_by_real_time(&mut self) {
        let mut spans = std::mem::take(&mut self.spans);
        spans.sort_by_key(|(_, span)| span.end_us);
        let timeline = self.timeline(spans.len());
        for (&(node, span), &moment) in spans.iter().zip(&timeline) {
            self.order(node, moment, Dependency::RealTime);
            let ended = spans.partition_point(|(_, other)| other.end_us < span.start_us);
            if let Some(&last) = timeline[..ended].last() {
                self.lead(last, node);
            }
        }
    }

    /// Adds the order of real time, and shows one cycle from each tangle.
    pub fn cycles(mut self) -> Vec<Anomaly> {
        self.order_by_real_time();
        let tangles = kosaraju_scc(&self.edges).into_iter().filter(|nodes| nodes.len() > 1);
        tangles.map(|nodes| Anomaly::Cycle(self.cycle_within(nodes))).collect()
    }

    /// The cycle with the fewest transactions that passes through the tangle's first one.
    fn cycle_within(&self, mut tangle: Vec<Node>) -> Vec<Link> {
        tangle.sort_unstable();
        let is_transaction = |node: Node| self.edges[node].is_some();
        let first = tangle.iter().copied().find(|node| is_transaction(*node));
        let first = first.expect("junctions alone form no cycle");
        let inside = NodeFiltered::from_fn(&self.edges, |node| tangle.binary_search(&node).is_ok());
        let closes = |node| self.edges.contains_edge(node, first);
        let cost = |edge: EdgeReference<_>| u32::from(is_transaction(edge.target()));
        let (_, mut path) =
            astar(&inside, first, closes, cost, |_| 0).expect("a tangle is strongly connected");
        path.push(first);
        path.windows(2).filter_map(|pair| self.link(pair[0], pair[1])).collect()
    }

    fn link(&self, from: Node, to: Node) -> Option<Link> {
        let dependency = match self.edges[self.edges.find_edge(from, to)?]? {
            Dependency::RealTime => Dependency::RealTime,
            Dependency::Wrote(key) => Dependency::Wrote(key.to_owned()),
            Dependency::Missed(key) => Dependency::Missed(key.to_owned()),
        };
        Some(Link { id: self.edges[from]?, dependency })
    }
}
