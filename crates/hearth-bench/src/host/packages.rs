//! The true properties of every package, in the form in which each of hundreds of hosts holds them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::script::PackageTable;
use crate::workload::Package;

/// It takes a fifth of the memory of a [`PackageTable`].
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct EncodedPackages {
    rows: Vec<u8>,
    /// The start of each row, in the order of the names.
    offsets: Vec<u32>,
}

impl EncodedPackages {
    pub(crate) fn new(packages: &PackageTable) -> Self {
        let mut encoded = Self::default();
        for package in packages.values() {
            encoded.offsets.push(encoded.rows.len() as u32);
            encoded.rows.extend(hearth_io::wire::encode(package));
        }
        encoded
    }

    fn decode_row<T: BorshDeserialize>(&self, offset: u32) -> Option<T> {
        T::deserialize(&mut self.rows.get(offset as usize..)?).ok()
    }

    pub(super) fn find_package(&self, name: &str) -> Option<Package> {
        // A row starts with its name.
        let compare_name = |offset: &u32| {
            self.decode_row::<String>(*offset)
                .as_deref()
                .cmp(&Some(name))
        };
        let index = self.offsets.binary_search_by(compare_name).ok()?;
        self.decode_row(self.offsets[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};
    use crate::host::script::create_package_table;

    #[test]
    fn every_package_is_found_by_its_name() {
        let workload = generate_workload(&GenerateOptions::new(Shape::Large, 0.01)).unwrap();
        let packages = create_package_table(&workload);
        let encoded = EncodedPackages::new(&packages);
        for (name, package) in &packages {
            assert_eq!(encoded.find_package(name).as_ref(), Some(package));
        }
        assert_eq!(encoded.find_package("package"), None);
    }
}
