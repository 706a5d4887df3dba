//! Pieces of a transaction.

use ledgerline_client::KeyRange;

use super::*;

#[tokio::test]
async fn a_piece_sees_the_writes_around_it_and_its_own_count_only_if_it_is_kept() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    put(&client, "rec/r0/g/taken", "old").await;
    let keys = async |it: &Transaction| {
        let rows = it.scan(KeyRange::prefix("rec/r0/g/"), 9).await?;
        Ok::<_, Error>(Vec::from_iter(rows.iter().map(|row| &row.0.as_str()[9..])).join(" "))
    };
    let work = |outer: Transaction| async move {
        outer.put("rec/r0/g/outer", "x");
        outer.add("acct/m0/main", -5);
        let dropped = outer.nest().await?;
        dropped.transaction().create("rec/r0/g/taken", "new");
        dropped.transaction().delete("rec/r0/g/outer");
        dropped.transaction().add("acct/m0/main", -100);
        assert_eq!(dropped.transaction().counter("acct/m0/main").await?, -105);
        assert_eq!(keys(dropped.transaction()).await?, "taken");
        drop(dropped);
        let kept = outer.nest().await?;
        let innermost = kept.transaction().nest().await?;
        innermost.transaction().add("acct/m7/main", 5);
        innermost.keep();
        kept.keep();
        keys(&outer).await
    };
    assert_eq!(run(&client, work).await.unwrap().value, "outer taken");
    assert_eq!(read(&client, "rec/r0/g/taken").await.unwrap(), "old");
    assert_eq!(client.counter("acct/m7/main").await, Ok(5));
}

#[tokio::test]
async fn pieces_run_side_by_side_unless_their_order_matters() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    let count = async |it: &Transaction, key: &str| {
        it.put(key, (number(it, key).await? + 1).to_string());
        Ok::<_, Error>(())
    };
    let apart = |outer: Transaction| async move {
        let (first, second) = (outer.nest().await?, outer.nest().await?);
        let outliving = first.transaction().nest().await?;
        first.keep();
        count(outliving.transaction(), "rec/r0/g/a").await?;
        count(second.transaction(), "rec/r0/g/b").await?;
        assert!(outliving.keep() && second.keep());
        Ok(())
    };
    run(&client, apart).await.unwrap();
    let beside_plain_code = |outer: Transaction| async move {
        let piece = async {
            let piece = outer.nest().await?;
            count(piece.transaction(), "rec/r0/g/b").await?;
            piece.transaction().get("rec/r0/g/other").await?;
            piece.keep();
            Ok(())
        };
        tokio::try_join!(piece, count(&outer, "rec/r0/g/b"))
    };
    run(&client, beside_plain_code).await.unwrap();
    assert_eq!(
        [read(&client, "rec/r0/g/a").await.unwrap(), read(&client, "rec/r0/g/b").await.unwrap()],
        ["1", "3"]
    );
}

#[tokio::test]
async fn neither_a_write_beside_a_piece_nor_work_that_outlives_one_is_lost() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let outliving = async |outer: &Transaction| {
        let starter = outer.nest().await?;
        let piece = starter.transaction().nest().await?;
        starter.keep();
        let before = number(piece.transaction(), key).await?;
        tokio::task::yield_now().await;
        piece.transaction().put(key, (before + 1).to_string());
        piece.keep();
        Ok::<_, Error>(())
    };
    let both =
        |outer: Transaction| async move { tokio::try_join!(outliving(&outer), outliving(&outer)) };
    run(&client, both).await.unwrap();
    assert_eq!(read(&client, key).await.unwrap(), "2");
    let overwritten = |outer: Transaction| async move {
        let piece = outer.nest().await?;
        piece.transaction().put(key, "earlier");
        assert_eq!(outer.writes(), []);
        outer.put(key, "later");
        piece.keep();
        Ok(())
    };
    run(&client, overwritten).await.unwrap();
    assert_eq!(read(&client, key).await.unwrap(), "later");
}

#[tokio::test]
async fn a_write_beside_a_piece_comes_wholly_before_it_or_after_it_or_is_refused() {
    let cluster = start(1);
    let (client, [chart, rate]) = (cluster.client(0).await, ["rec/r0/g/chart", "rec/r0/g/rate"]);
    let beside = |outer: Transaction, updates: bool| async move {
        let piece = outer.nest().await?;
        let before = number(piece.transaction(), chart).await?;
        outer.put(rate, "7");
        outer.put(chart, "100");
        assert_eq!(number(piece.transaction(), rate).await?, 7);
        if updates {
            piece.transaction().put(chart, (before + 7).to_string());
        }
        piece.keep();
        Ok(())
    };
    assert_eq!(run(&client, |it| beside(it, true)).await.unwrap_err(), Error::Interleaved);
    run(&client, |it| beside(it, false)).await.unwrap();
    assert_eq!(read(&client, chart).await.unwrap(), "100");
    let beside_one_that_never_ends = |outer: Transaction| async move {
        let piece = outer.nest().await?;
        piece.transaction().create(chart, "taken");
        outer.put(chart, "200");
        Ok(piece)
    };
    run(&client, beside_one_that_never_ends).await.unwrap();
    assert_eq!(read(&client, chart).await.unwrap(), "200");
}

#[tokio::test]
async fn pieces_that_share_a_key_can_await_a_read_around_them_and_run_alone_in_a_draft_too() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let count = async |outer: &Transaction, reads_around: bool| {
        let piece = outer.nest().await?;
        let before = number(piece.transaction(), key).await?;
        if reads_around { outer } else { piece.transaction() }.get("rec/r0/g/rate").await?;
        piece.transaction().put(key, (before + 1).to_string());
        piece.keep();
        Ok::<_, Error>(before)
    };
    let twice = async |it, around| tokio::try_join!(count(&it, around), count(&it, around));
    assert_eq!(run(&client, |it| twice(it, true)).await.unwrap().value, (0, 1));
    let drafted = crate::common::patiently(|| client.draft(|it| twice(it, false))).await;
    let ((first, second), _) = drafted.unwrap();
    assert_eq!(second, first + 1);
}

#[tokio::test]
async fn a_piece_that_is_left_running_holds_up_no_read_of_what_its_starter_wrote() {
    let cluster = start(1);
    let work = |outer: Transaction| async move {
        let starter = outer.nest().await?;
        starter.transaction().put("rec/r0/g/x", "x");
        let left = starter.transaction().nest().await?;
        left.transaction().get("rec/r0/g/x").await?;
        starter.keep();
        Ok((outer.get("rec/r0/g/x").await?, left))
    };
    let (read, left) = run(&cluster.client(0).await, work).await.unwrap().value;
    assert_eq!((read, left.keep()), (Some("x".into()), false));
}

#[tokio::test]
async fn nor_does_it_lose_an_update_from_before_its_starter_ended() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let work = |outer: Transaction| async move {
        outer.get(key).await?;
        let slow = async {
            let starter = outer.nest().await?;
            let left = starter.transaction().nest().await?;
            let before = number(left.transaction(), key).await?;
            tokio::task::yield_now().await;
            starter.keep();
            left.transaction().put(key, (before + 50).to_string());
            Ok(left.keep())
        };
        let quick = async {
            let piece = outer.nest().await?;
            let before = number(piece.transaction(), key).await?;
            piece.transaction().put(key, (before + 100).to_string());
            Ok(piece.keep())
        };
        tokio::try_join!(slow, quick)
    };
    run(&client, work).await.unwrap();
    assert_eq!(read(&client, key).await.unwrap(), "150");
}

#[tokio::test]
async fn nor_does_it_fail_the_call_if_its_starter_was_dropped() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let work = |outer: Transaction| async move {
        let starter = outer.nest().await?;
        let left = starter.transaction().nest().await?;
        left.transaction().get(key).await?;
        drop(starter);
        outer.put(key, "kept");
        left.transaction().put(key, "dropped");
        Ok(left.keep())
    };
    run(&client, work).await.unwrap();
    assert_eq!(read(&client, key).await.unwrap(), "kept");
}

#[tokio::test]
async fn nor_does_it_put_its_starters_write_after_a_later_one() {
    let cluster = start(1);
    let (client, [shared, key]) = (cluster.client(0).await, ["rec/r0/g/shared", "rec/r0/g/n"]);
    let work = |outer: Transaction| async move {
        let starter = outer.nest().await?;
        let left = starter.transaction().nest().await?;
        left.transaction().get(shared).await?;
        starter.transaction().put(shared, "x");
        starter.transaction().put(key, "earlier");
        starter.keep();
        outer.put(key, "later");
        Ok(left.keep())
    };
    run(&client, work).await.unwrap();
    assert_eq!(read(&client, key).await.unwrap(), "later");
}

#[tokio::test]
async fn pieces_that_use_a_key_one_after_another_need_no_turns() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let work = |outer: Transaction| async move {
        for piece in [outer.nest().await?, outer.nest().await?, outer.nest().await?] {
            let next = number(piece.transaction(), key).await? + 1;
            piece.transaction().put(key, next.to_string());
            piece.keep();
        }
        number(&outer, key).await
    };
    assert_eq!(run(&client, work).await.unwrap().value, 3);
}

#[tokio::test]
async fn but_one_does_that_had_used_another_of_their_keys_before() {
    let cluster = start(1);
    let (client, [a, b]) = (cluster.client(0).await, ["rec/r0/g/a", "rec/r0/g/b"]);
    let work = |outer: Transaction| async move {
        let slow = async {
            let piece = outer.nest().await?;
            let first = number(piece.transaction(), a).await?;
            tokio::task::yield_now().await;
            Ok((first, number(piece.transaction(), b).await?))
        };
        let quick = async {
            let piece = outer.nest().await?;
            [a, b].into_iter().for_each(|key| piece.transaction().put(key, "1"));
            Ok(piece.keep())
        };
        tokio::try_join!(biased; slow, quick)
    };
    assert_eq!(run(&client, work).await.unwrap().value.0, (0, 0));
}

#[tokio::test]
async fn code_around_a_piece_cannot_write_what_it_read_before_the_piece_wrote_it() {
    let cluster = start(1);
    let (client, key) = (cluster.client(0).await, "rec/r0/g/n");
    let count = async |around: &Transaction| {
        let piece = around.nest().await?;
        piece.transaction().put(key, (number(piece.transaction(), key).await? + 1).to_string());
        Ok::<_, Error>(piece)
    };
    let update = async |it: &Transaction, how: &str| {
        match how {
            "scans" => drop(it.scan(KeyRange::prefix("rec/r0/g/"), 9).await?),
            "never reads" => {}
            "reads in a piece" => {
                let piece = it.nest().await?;
                piece.transaction().get(key).await?;
                piece.keep();
            }
            "counts before" => _ = count(it).await?.keep(),
            _ => drop(it.get(key).await?),
        }
        let piece = count(it).await?;
        match how {
            "writes while it is open" => {
                it.put(key, "7");
                piece.keep();
                return Ok(());
            }
            "drops it" => drop(piece),
            _ => _ = piece.keep(),
        }
        match how {
            "reads again" => it.put(key, (number(it, key).await? + 1).to_string()),
            "deletes" => it.delete(key),
            "writes in a piece" => _ = count(it).await?.keep(),
            _ => it.put(key, "7"),
        }
        Ok::<_, Error>(())
    };
    let work = async |outer: Transaction, how, is_nested| match is_nested {
        true => {
            let piece = outer.nest().await?;
            update(piece.transaction(), how).await.map(|()| _ = piece.keep())
        }
        false => update(&outer, how).await,
    };
    for is_nested in [false, true] {
        let before = read(&client, key).await;
        for how in [
            "reads",
            "reads in a piece",
            "scans",
            "reads again",
            "deletes",
            "writes while it is open",
        ] {
            let refused = run(&client, |it| work(it, how, is_nested)).await;
            assert_eq!(refused.err(), Some(Error::Interleaved), "{how}");
        }
        assert_eq!(read(&client, key).await, before);
        for (how, held) in [
            ("never reads", "7"),
            ("writes in a piece", "9"),
            ("drops it", "7"),
            ("counts before", "7"),
        ] {
            run(&client, |it| work(it, how, is_nested)).await.unwrap();
            assert_eq!(read(&client, key).await.unwrap(), held, "{how}");
        }
    }
}

#[tokio::test]
async fn a_failure_does_not_put_pieces_in_turn() {
    let cluster = start(1);
    let work = |outer: Transaction| async move {
        let _side_by_side = (outer.nest().await?, outer.nest().await?);
        Err::<(), _>(Error::BadCursor)
    };
    assert_eq!(run(&cluster.client(0).await, work).await.unwrap_err(), Error::BadCursor);
}

#[tokio::test]
#[should_panic(expected = "bug 298:")]
async fn a_piece_can_await_a_read_around_it_of_a_key_that_it_writes() {
    let cluster = start(1);
    let work = |outer: Transaction| async move {
        let piece = outer.nest().await?;
        piece.transaction().put("rec/r0/g/1", "x");
        outer.get("rec/r0/g/1").await.map(|_| piece.keep())
    };
    let saved = cluster.client(0).await.transact(work).await;
    assert!(saved.is_ok(), "bug 298: {saved:?}");
}
