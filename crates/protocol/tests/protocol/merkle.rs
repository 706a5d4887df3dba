//! Paths, and showing that an id is not in a seal.

use ledgerline_protocol::merkle::{Arity, Tree};
use ledgerline_protocol::{
    Decision, Digest, Epoch, Hasher, Membership, Receipt, Seal, SealedIds, ShardId, Statement,
    TransactionId,
};
use ledgerline_samples::{payment, signatures, verifier};
use proptest::prelude::*;

const ARITIES: [Arity; 2] = [Arity::Two, Arity::Three];

fn leaves(count: usize) -> Vec<Digest> {
    (0..count as u64).map(|number| Hasher::new("leaf").with(&number).finish()).collect()
}

#[test]
fn a_path_leads_only_from_its_own_leaf_at_its_own_index() {
    for (arity, count) in (1..=29).flat_map(|count| ARITIES.map(|arity| (arity, count))) {
        let tree = Tree::new(arity, leaves(count));
        for index in 0..count {
            for (place, leaf) in tree.leaves().iter().enumerate() {
                for claimed in (0..=tree.count()).chain([u32::MAX]) {
                    let mut path = tree.path(index);
                    path.index = claimed;
                    let genuine = place == index && claimed as usize == index;
                    assert_eq!(path.leads(arity, *leaf, tree.root(), tree.count()), genuine);
                }
            }
        }
    }
}

#[test]
fn an_inner_node_is_not_a_leaf_and_a_path_has_no_slack() {
    for (arity, children) in ARITIES.map(|it| (it, it as usize)) {
        let tree = Tree::new(arity, leaves(children * children));
        let inner = Tree::new(arity, leaves(children)).root();
        let mut short = tree.path(0);
        short.siblings.drain(..children - 1);
        assert!(!short.leads(arity, inner, tree.root(), tree.count()));

        let mut long = tree.path(0);
        long.siblings.push(inner);
        assert!(!long.leads(arity, tree.leaves()[0], tree.root(), tree.count()));
    }
}

proptest! {
    #[test]
    fn every_leaf_of_a_large_tree_has_a_path(count in 1..2_000usize, index in any::<usize>()) {
        for arity in ARITIES {
            let (tree, index) = (Tree::new(arity, leaves(count)), index % count);
            let leaf = tree.leaves()[index];
            prop_assert!(tree.path(index).leads(arity, leaf, tree.root(), tree.count()));
        }
    }
}

/// Tries every claim that the seal's own paths can make about the payment. Exactly one may pass.
fn check(below: u8, present: bool, above: u8) {
    let header = payment().header;
    let near = |first: u8, number: u8| {
        let mut id = [first; 32];
        id[31] = number;
        TransactionId(Digest(id))
    };
    let all: Vec<_> = (0..below)
        .map(|number| near(0, number))
        .chain(present.then_some(header.id()))
        .chain((0..above).map(|number| near(0xff, number)))
        .collect();
    let ids = SealedIds::new(all.iter().rev().copied());
    let report = ids.report(ShardId(0), Epoch(3), Digest::default());
    let seal = Seal { report, signatures: signatures(ShardId(0), Statement::Report(report), 4) };

    let tree = Tree::new(Arity::Two, all.iter().map(|id| id.0).collect());
    let neighbours = all.iter().enumerate().map(|(index, id)| Some((*id, tree.path(index))));
    let neighbours: Vec<_> = neighbours.chain([None]).collect();
    let mut claims: Vec<_> = (0..all.len()).map(|index| Membership::In(tree.path(index))).collect();
    for below in &neighbours {
        let out =
            |above: &Option<_>| Membership::Out { below: below.clone(), above: above.clone() };
        claims.extend(neighbours.iter().map(out));
    }
    let mut verifier = verifier();
    let believed = claims.into_iter().filter_map(|membership| {
        let receipt = Receipt { seal: seal.clone(), membership };
        Some((receipt.verify(&header, &mut verifier).ok()?.decision(), receipt.membership))
    });
    let truth = if present { Decision::Commit } else { Decision::Abort };
    assert_eq!(Vec::from_iter(believed), [(truth, ids.membership(header.id()))]);
}

#[test]
fn a_seal_shows_an_id_in_or_out_in_exactly_one_way() {
    for below in 0..5 {
        for above in 0..5 {
            check(below, true, above);
            check(below, false, above);
        }
    }
}
