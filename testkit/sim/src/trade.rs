//! Tables with declared rules, for the worlds that test those.

use ledgerline_protocol::TableTerms;

/// How far below 0 any purse may go.
pub const CREDIT_LIMIT: i128 = 100;

/// Whoever writes a bill pays `m7` its amount, and counts on from the bill that it replaces.
pub fn trade_tables() -> Vec<TableTerms> {
    let tables = format!(
        r#"
        [[tables]]
        pattern = "purse/{{member}}"
        kind = "zero-sum"
        group = ["member"]
        read = ["anyone"]
        write = ["{{member}}"]
        credit = {{ member = {CREDIT_LIMIT} }}

        [[tables]]
        pattern = "bill/{{region}}/{{group}}/{{id}}"
        kind = "record"
        region = "region"
        group = ["group"]
        read = ["anyone"]
        write = ["anyone"]
        fields = {{ payer = "word", amount = "number", serial = "number" }}
        rules = {{ "it counts on" = "serial = (old.serial otherwise 0) + 1" }}
        transfer = {{ amount = "amount", from = "purse/{{payer}}", to = "purse/m7" }}
        indexes = {{ by_payer = "{{payer}}/{{serial}}" }}
        "#
    );
    TableTerms::from_toml(&tables).expect("they are well-formed")
}
