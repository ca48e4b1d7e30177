# 805: tests had been narrowed around bugs

- **Found in** the project's own records, by an independent model tester (report `records`).
- **119.** The history checker let any append hide a loss from `link` and `rename`. It now needs an earlier report on the
  appender's node. Test: `test_later_append_hides_only_a_loss_that_its_node_has_reported`.
- **214, not restored.** The old test refused every read after the commit of `open(O_TRUNC)`, and required success. Restored, it
  fails with `EIO`: the node cannot find the peers whose size it must lower, and success would leave them the old size.
- **316 and 712** keep their narrower tests while the product has those limits.
