//! Shares a fixed amount of disk space between operators.
//!
//! When the space is full, the operator that uses the most loses its oldest claim. So a flood
//! displaces only the flooder's data, until it uses no more than anyone else.

use std::collections::BinaryHeap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_blob::{MAX_BLOB_BYTES, get_max_stored_size};
use hearth_core::{BlobId, OperatorId};

use super::database::{Reader, Table, Writer};

/// The least that a file is charged, which bounds the inodes that tiny ones take.
const MIN_CHARGE_BYTES: u64 = 64 << 10;

const ALLOCATIONS: Table<(Pool, Item), Allocation> = Table::new(b'a');
const CLAIMS: Table<(Pool, Owner, Sequence), Item> = Table::new(b'c');
/// The bytes that each owner claims. An item counts in full, even if others claim it too.
const ACCOUNTS: Table<(Pool, Owner), u64> = Table::new(b'o');
const TOTALS: Table<Pool, Totals> = Table::new(b't');

/// `None` owns what no operator uploaded: files found on disk, and those that a scheduler requested.
pub(crate) type Owner = Option<OperatorId>;
/// Big-endian, so that the oldest claim is first.
type Sequence = [u8; 8];

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Pool {
    Unbound,
    PrimaryVariants,
    SurplusVariants,
    RunLogs,
    /// Bound outputs that late dissent keeps from eviction.
    Pins,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    /// A temporary file, charged at its declared size.
    Upload(OperatorId, BlobId),
    Blob(BlobId),
    /// Keeps a bound output from eviction. Dropping the charge deletes nothing.
    Pin(BlobId),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Allocation {
    size: u64,
    /// The item is evicted with its last claim.
    claims: Vec<(Owner, Sequence)>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Totals {
    used_size: u64,
    claim_count: u64,
}

/// A row of [`ACCOUNTS`] while its pool shrinks. It is ordered by `size` first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    size: u64,
    owner: Owner,
    /// That of the last dropped claim. A search from the first one would visit every deleted row.
    dropped_sequence: Sequence,
}

impl Pool {
    pub(crate) fn read_used_size(self, reader: &Reader) -> io::Result<u64> {
        Ok(reader.get(TOTALS, &self)?.unwrap_or_default().used_size)
    }

    /// Whether no pool has ever been charged.
    pub(super) fn are_all_unused(reader: &Reader) -> io::Result<bool> {
        let first_row = reader.iter_after(TOTALS, None)?.next().transpose()?;
        Ok(first_row.is_none())
    }

    pub(crate) fn contains(self, reader: &Reader, item: Item) -> io::Result<bool> {
        Ok(reader.get(ALLOCATIONS, &(self, item))?.is_some())
    }

    /// Charges `item` to `owner`. The pool may exceed its capacity until [`Self::shrink_to`].
    pub(crate) fn charge(
        self,
        writer: &mut Writer,
        owner: Owner,
        item: Item,
        size: u64,
    ) -> io::Result<()> {
        // A second upload replaces the file, and may be compressed less.
        let previous_owners = self.release(writer, item)?;
        let size = size.clamp(MIN_CHARGE_BYTES, get_max_stored_size(MAX_BLOB_BYTES));
        let claims = Vec::new();
        self.update_totals(writer, |totals| totals.used_size += size)?;
        writer.insert(ALLOCATIONS, &(self, item), &Allocation { size, claims })?;
        for claimant in previous_owners.into_iter().chain([owner]) {
            self.add_claim(writer, claimant, item)?;
        }
        Ok(())
    }

    /// [`Self::charge`], and then [`Self::shrink_to`].
    pub(crate) fn allocate(
        self,
        writer: &mut Writer,
        capacity: u64,
        owner: Owner,
        item: Item,
        size: u64,
    ) -> io::Result<Vec<Item>> {
        self.charge(writer, owner, item, size)?;
        self.shrink_to(writer, capacity, &[item], usize::MAX)
    }

    /// Drops claims until the pool fits in `capacity`, but at most `max_claim_count`, and returns the
    /// items to delete. Those of `new_items` that alone exceed `capacity` come first, so that they
    /// displace nothing.
    pub(crate) fn shrink_to(
        self,
        writer: &mut Writer,
        capacity: u64,
        new_items: &[Item],
        max_claim_count: usize,
    ) -> io::Result<Vec<Item>> {
        let mut evicted = Vec::new();
        if self.read_used_size(writer)? <= capacity {
            return Ok(evicted);
        }
        for &item in new_items {
            let allocation = writer.get(ALLOCATIONS, &(self, item))?;
            if allocation.is_some_and(|allocation| allocation.size > capacity) {
                self.release(writer, item)?;
                evicted.push(item);
            }
        }
        let mut accounts = BinaryHeap::new();
        for row in writer.iter_after(ACCOUNTS, None)? {
            let ((pool, owner), size) = row?;
            accounts.extend((pool == self).then_some(Account {
                size,
                owner,
                dropped_sequence: [0; 8],
            }));
        }
        for _ in 0..max_claim_count {
            if self.read_used_size(writer)? <= capacity {
                break;
            }
            let mut account = accounts.pop().ok_or_else(|| self.create_total_error())?;
            evicted.extend(self.drop_oldest_claim(writer, &mut account)?);
            accounts.extend((account.size > 0).then_some(account));
        }
        Ok(evicted)
    }

    /// Charges `item` to `owner` too, so that its uploader alone cannot get it evicted.
    pub(crate) fn add_claim(self, writer: &mut Writer, owner: Owner, item: Item) -> io::Result<()> {
        if let Some(mut allocation) = writer.get(ALLOCATIONS, &(self, item))?
            && allocation
                .claims
                .iter()
                .all(|(claimant, _)| *claimant != owner)
        {
            let totals = self.update_totals(writer, |totals| totals.claim_count += 1)?;
            let sequence = totals.claim_count.to_be_bytes();
            allocation.claims.push((owner, sequence));
            self.update_account(writer, owner, |size| size + allocation.size)?;
            writer.insert(CLAIMS, &(self, owner, sequence), &item)?;
            writer.insert(ALLOCATIONS, &(self, item), &allocation)?;
        }
        Ok(())
    }

    /// Stops charging for `item`, and returns the owners that claimed it.
    pub(crate) fn release(self, writer: &mut Writer, item: Item) -> io::Result<Vec<Owner>> {
        let Some(allocation) = writer.remove(ALLOCATIONS, &(self, item))? else {
            return Ok(Vec::new());
        };
        self.update_totals(writer, |totals| totals.used_size -= allocation.size)?;
        for &(owner, sequence) in &allocation.claims {
            self.update_account(writer, owner, |size| size - allocation.size)?;
            writer.remove(CLAIMS, &(self, owner, sequence))?;
        }
        Ok(allocation.claims.iter().map(|(owner, _)| *owner).collect())
    }

    fn create_total_error(self) -> io::Error {
        let message = format!("the total of pool {self:?} exceeds the sum of its claims");
        io::Error::new(io::ErrorKind::InvalidData, message)
    }

    /// Returns the item if that was its last claim. No other account changes.
    fn drop_oldest_claim(
        self,
        writer: &mut Writer,
        account: &mut Account,
    ) -> io::Result<Option<Item>> {
        let owner = account.owner;
        let (key, item) = writer
            .iter_after(CLAIMS, Some((self, owner, account.dropped_sequence)))?
            .next()
            .ok_or_else(|| self.create_total_error())??;
        let mut allocation = writer
            .get(ALLOCATIONS, &(self, item))?
            .ok_or_else(|| self.create_total_error())?;
        account.size -= allocation.size;
        (_, _, account.dropped_sequence) = key;
        if allocation.claims.len() == 1 {
            self.release(writer, item)?;
            return Ok(Some(item));
        }
        writer.remove(CLAIMS, &key)?;
        self.update_account(writer, owner, |size| size - allocation.size)?;
        allocation.claims.retain(|(claimant, _)| *claimant != owner);
        writer.insert(ALLOCATIONS, &(self, item), &allocation)?;
        Ok(None)
    }

    fn update_totals(
        self,
        writer: &mut Writer,
        update: impl FnOnce(&mut Totals),
    ) -> io::Result<Totals> {
        let mut totals = writer.get(TOTALS, &self)?.unwrap_or_default();
        update(&mut totals);
        writer.insert(TOTALS, &self, &totals)?;
        Ok(totals)
    }

    fn update_account(
        self,
        writer: &mut Writer,
        owner: Owner,
        update: impl FnOnce(u64) -> u64,
    ) -> io::Result<()> {
        match update(writer.get(ACCOUNTS, &(self, owner))?.unwrap_or(0)) {
            0 => writer.remove(ACCOUNTS, &(self, owner)).map(drop),
            size => writer.insert(ACCOUNTS, &(self, owner), &size),
        }
    }
}

/// Releases every [`Item::Upload`]. Their keys are the first of the table.
pub(super) fn release_uploads(writer: &mut Writer) -> io::Result<()> {
    loop {
        let first = writer.iter_after(ALLOCATIONS, None)?.next().transpose()?;
        let Some(((pool, item @ Item::Upload(..)), _)) = first else {
            return Ok(());
        };
        pool.release(writer, item)?;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::super::database::Database;
    use super::*;

    const HONEST: Owner = Some(OperatorId(0));
    const FLOODER: Owner = Some(OperatorId(1));
    const UNIT: u64 = MIN_CHARGE_BYTES;
    const POOL: Pool = Pool::Unbound;

    fn create_item(number: u8) -> Item {
        Item::Blob(BlobId([number; 32]))
    }

    fn run_transaction(test: impl FnOnce(&mut Writer) -> io::Result<()>) {
        let directory = tempfile::tempdir().unwrap();
        Database::open(directory.path().join("table"))
            .write(test)
            .unwrap();
    }

    /// The capacity is 10 units.
    fn allocate_item(writer: &mut Writer, owner: Owner, number: u8, size: u64) -> Vec<Item> {
        POOL.allocate(writer, 10 * UNIT, owner, create_item(number), size)
            .unwrap()
    }

    #[test]
    fn flood_evicts_only_the_flooders_oldest_items() {
        run_transaction(|writer| {
            assert_eq!(allocate_item(writer, HONEST, 0, 3 * UNIT), []);
            let evicted: Vec<_> = (1..=100)
                .flat_map(|number| allocate_item(writer, FLOODER, number, 1))
                .collect();
            assert_eq!(evicted, (1..=93).map(create_item).collect::<Vec<_>>());
            assert_eq!(allocate_item(writer, HONEST, 101, UNIT), [create_item(94)]);
            assert_eq!(POOL.read_used_size(writer)?, 10 * UNIT);
            Ok(())
        });
    }

    #[test]
    fn second_claim_protects_an_item_from_its_uploader() {
        run_transaction(|writer| {
            assert_eq!(allocate_item(writer, FLOODER, 0, UNIT), []);
            POOL.add_claim(writer, HONEST, create_item(0))?;
            for number in 1..20 {
                assert!(!allocate_item(writer, FLOODER, number, UNIT).contains(&create_item(0)));
            }
            assert_eq!(POOL.release(writer, create_item(0))?, [HONEST]);
            assert_eq!(POOL.read_used_size(writer)?, 9 * UNIT);
            Ok(())
        });
    }

    #[test]
    fn one_call_drops_the_same_claims_as_a_call_for_each() {
        for seed in 0..20 {
            let results = [1, usize::MAX].map(|max_count| {
                let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
                let mut evicted = Vec::new();
                run_transaction(|writer| {
                    for _ in 0..200 {
                        let owner = Some(OperatorId(rng.random_range(0..5)));
                        let size = rng.random_range(UNIT..4 * UNIT);
                        POOL.charge(writer, owner, create_item(rng.random_range(0..100)), size)?;
                    }
                    while POOL.read_used_size(writer)? > 20 * UNIT {
                        evicted.extend(POOL.shrink_to(writer, 20 * UNIT, &[], max_count)?);
                    }
                    Ok(())
                });
                evicted
            });
            assert_eq!(results[0], results[1], "seed {seed}");
        }
    }

    #[test]
    fn oversized_item_displaces_no_other_owner() {
        run_transaction(|writer| {
            assert_eq!(allocate_item(writer, HONEST, 0, 3 * UNIT), []);
            for size in [8 * UNIT, u64::MAX] {
                assert_eq!(allocate_item(writer, FLOODER, 1, size), [create_item(1)]);
            }
            assert_eq!(POOL.read_used_size(writer)?, 3 * UNIT);
            Ok(())
        });
    }

    #[test]
    fn replacement_is_charged_at_its_new_size() {
        run_transaction(|writer| {
            assert_eq!(allocate_item(writer, HONEST, 0, UNIT), []);
            assert_eq!(allocate_item(writer, FLOODER, 0, 5 * UNIT), []);
            assert_eq!(POOL.read_used_size(writer)?, 5 * UNIT);
            assert_eq!(POOL.release(writer, create_item(0))?, [HONEST, FLOODER]);
            Ok(())
        });
    }

    #[test]
    fn release_uploads_keeps_the_charges_of_blobs() {
        run_transaction(|writer| {
            let upload = Item::Upload(OperatorId(9), BlobId([9; 32]));
            POOL.allocate(writer, 10 * UNIT, FLOODER, upload, 2 * UNIT)?;
            assert_eq!(allocate_item(writer, HONEST, 0, UNIT), []);
            release_uploads(writer)?;
            assert_eq!(POOL.read_used_size(writer)?, UNIT);
            Ok(())
        });
    }
}
