# 856. A client saved no charter in a file that another user owned

**How it showed.** An independent check of file handling gave the charter file to root and its group. The client warned
at each amendment, and its file aged.

**Cause.** Six routines replaced a file, and only some went on when they could not give the draft away.

**Fix.** The crate `files` has the one routine. It keeps the owner and the group as far as it may, and a group that it
cannot keep passes its rights to no other. A new file that may hold records, such as an 835 or an export, now has mode
600.

**Cost.** Another user who collects such a file must be given the right.

**Test.** `a_member_writes_its_files_in_a_drop_folder_and_extends_a_charter_file_of_anothers` and
`a_new_remittance_is_private_since_it_names_patients`.

**What the fix broke.** An independent check of the operator's tools found [bug 221](221-keyrings-place-and-owner.md) again before it was
released: an administrator who was not root took over a service's keyring and charter file, and locked it out. A keyring
keeps its owner and group again, or the change fails. A client saves a charter only if no reader can be lost: all may
read it, or it keeps an owner other than root and a group that could read. The test is
`a_keyring_or_a_charter_file_is_not_replaced_if_that_would_lock_out_a_reader`, which needs root.
