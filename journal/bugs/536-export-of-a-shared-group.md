# 536. `export` denied a group in which the member could read some records

**How it showed.** In an independent check from the manual, `export deal` and `export deal/north` wrote the member's records, and
`export deal/north/g1` said that it may not read them. So did a hospital's export of one patient's claims.

**Cause.** Any prefix within one group went to a scan, which needs the right to every key that the range could hold.

**Fix.** A group of which the member may read only a part is listed, as a table is.

**Tests.** `an_export_has_just_what_its_member_may_read_and_imports_elsewhere`, and for Harbor
`an_export_has_a_members_own_claims_as_a_scan_shows_them_and_names_no_patient`.
