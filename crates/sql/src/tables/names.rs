//! Names in SQL for a charter's tables, segments and fields. Other members chose those, and a segment's is any text.
//!
//! Each keeps its own name if both databases allow it, and none reaches a statement except through [`quoted`].

use crate::database::PREFIX;

/// PostgreSQL cuts off a longer name in silence.
const NAME_BYTES: usize = 63;

/// Every table in PostgreSQL has these.
const SYSTEM_COLUMNS: [&str; 6] = ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"];

/// A table with such a name would be refused, or taken for one of the database's own or the mirror's.
const SYSTEM_PREFIXES: [&str; 5] = ["pg_", "sqlite_", "json_", "pragma_", PREFIX];

pub(super) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Its own name, or else that after `ledgerline_`.
pub(super) fn of_table(name: &str, taken: &[String]) -> String {
    let is_taken = |name: &str| taken.iter().any(|it| it.eq_ignore_ascii_case(name));
    let is_reserved = SYSTEM_PREFIXES.iter().any(|it| name.to_ascii_lowercase().starts_with(it));
    match is_reserved || is_taken(name) {
        true => first_free(&format!("{PREFIX}{name}"), is_taken),
        false => first_free(name, is_taken),
    }
}

pub(super) fn of_column<'a>(name: &str, taken: impl Iterator<Item = &'a str> + Clone) -> String {
    let name = if name.is_empty() { "_".into() } else { name.replace(char::is_control, "_") };
    let is_taken =
        |name: &str| taken.clone().chain(SYSTEM_COLUMNS).any(|it| it.eq_ignore_ascii_case(name));
    first_free(&name, is_taken)
}

/// Of `name`, `name_2`, `name_3` and so on, each cut to fit. SQLite ignores the case of letters.
fn first_free(name: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let endings = (1..).map(|it| if it == 1 { String::new() } else { format!("_{it}") });
    let with =
        |end: String| format!("{}{end}", &name[..name.floor_char_boundary(NAME_BYTES - end.len())]);
    endings.map(with).find(|it| !is_taken(it)).expect("only so many are taken")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_differ_in_more_than_case_and_fit() {
        let (long, mut given) = ("é".repeat(40), Vec::<String>::new());
        for name in ["id", "ID", "id_2", "", "\0", "xmin", &long, &long] {
            given.push(of_column(name, given.iter().map(String::as_str)));
        }
        let cut = [&long[..62], &format!("{}_2", &long[..60])];
        assert_eq!(given, ["id", "ID_2", "id_2_2", "_", "__2", "xmin_2", cut[0], cut[1]]);
    }

    #[test]
    fn a_table_takes_no_name_that_is_anothers() {
        let taken = ["auth", "ledgerline_tables"].map(String::from);
        let given = ["order", "Auth", "PG_class", "ledgerline_x"].map(|it| of_table(it, &taken));
        let prefixed = ["ledgerline_Auth", "ledgerline_PG_class", "ledgerline_ledgerline_x"];
        assert_eq!((given[0].as_str(), &given[1..]), ("order", &prefixed.map(String::from)[..]));
    }
}
