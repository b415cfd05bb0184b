# A flipped bit in `blobs.redb` blocked a repair for good

**Found** by an independent model-run test of the mirrors. The mirror requested the blob with a wrong size.

**Cause.** redb checks no checksum on reads.

**Fix.** Each row has a CRC-32 of its key and value, and a mismatch replaces the table. The first start converts the old rows in one transaction.

**Cost.** 4 bytes for each row, and space for a second copy of the rows during the conversion.

**Test.** `a_migrated_row_is_intact_and_a_flipped_bit_in_it_resets_the_table`. The script is tests/system/mirror/flipped_table_bit_blocks_repair.py.
