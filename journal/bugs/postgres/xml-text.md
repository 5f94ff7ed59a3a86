# ROW-31: `xml` had other text in the log than in a scan

The independent tester of PostgreSQL stored a document with an empty line after its declaration. `xml_send` prints the
value, which drops the declaration and one newline. Capture sent that back to be printed, which dropped another.

`xml` is now decoded locally, since its binary format is its text. The general mistake was to assume that reading a
binary value gives the value that was sent. For `jsonpath`, and for `xml` in an array or a
composite, the server now compares the result's binary form with the logged bytes. A difference is a gap in that table,
whose repair reads the text by a scan.

Failed attempt: that comparison for every unmapped type. The independent tester of the fixes overwrote an array's NULL,
which leaves a flag that reading drops, and each write to the row then caused a repair
(`test_array_whose_null_was_overwritten_needs_no_repair`).

Cost: each distinct value of those types is uploaded twice and encoded once more in the server. Egress is the same.
A value that an earlier release stored wrongly stays until `verify --repair`. Tests: `test_opaque_values.py`.
