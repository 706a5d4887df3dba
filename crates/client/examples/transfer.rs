use ledgerline_client::{Client, Error, Transaction};

/// Start `ledgerline dev`, and then from the same folder: `cargo run --release --example transfer`.
#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::open("cluster/charter.toml", "cluster/keys/m0.key").await?;
    let pay = |transaction: Transaction| async move {
        let balance = transaction.counter("acct/m0/main").await?;
        transaction.add("acct/m0/main", -120);
        transaction.add("acct/m5/main", 120);
        transaction.put("rec/r0/invoices/17", "paid");
        Ok::<_, Error>(balance - 120)
    };
    let saved = client.transact(pay).await?;
    let id = saved.expect_commit().proof.header.id();
    println!("balance {}, with a proof of transaction {id}", saved.value);
    Ok(())
}
