# 1050. A date in a rule was read as a subtraction

**How it showed.** An independent check of mistakes that are known from other systems wrote `now >= 2028-11-15`. The outline was
accepted, and the rule let every write through, since its bound was 2002. `author != 'M1'` let `m1` write.

**Cause.** Both are well typed. Nothing asked whether a literal could mean what it says.

**Fix.** `table/literals.rs` refuses three numbers that could be a date, a constant beside `now` that looks like a year, a day or
milliseconds, and a name that no member has beside `author` or `is`. It looks at rules, `delete` and a transfer's amount. Like the
other checks of proposals, it excuses a clause that the earlier charter had word for word, and makes no stored charter invalid.

**Cost.** A rule cannot name a member before the amendment that adds it. A stored mistake stays until it is amended, as does one
that 0.4.0's tools propose and sign.

**Test.** `a_date_or_a_name_that_would_be_misread_is_refused_only_where_it_is_new`.
