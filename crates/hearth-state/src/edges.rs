//! A directed graph over consecutive integers.

/// Adjacency lists in one allocation.
#[derive(Debug, Clone)]
pub(crate) struct Edges {
    /// The targets of node `i` are `targets[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    targets: Vec<u32>,
}

impl Edges {
    pub(crate) fn new() -> Self {
        Self {
            offsets: vec![0],
            targets: Vec::new(),
        }
    }

    pub(crate) fn push_node(&mut self, targets: impl IntoIterator<Item = u32>) {
        self.targets.extend(targets);
        self.offsets.push(self.targets.len() as u32);
    }

    pub(crate) fn get_targets(&self, node: u32) -> &[u32] {
        &self.targets
            [self.offsets[node as usize] as usize..self.offsets[node as usize + 1] as usize]
    }

    pub(crate) fn count_nodes(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    pub(crate) fn reverse(&self) -> Self {
        let mut offsets = vec![0; self.offsets.len()];
        for &target in &self.targets {
            offsets[target as usize] += 1;
        }
        for index in 1..offsets.len() {
            offsets[index] += offsets[index - 1];
        }
        let mut targets = vec![0; self.targets.len()];
        for node in (0..self.count_nodes()).rev() {
            for &target in self.get_targets(node) {
                offsets[target as usize] -= 1;
                targets[offsets[target as usize] as usize] = node;
            }
        }
        Self { offsets, targets }
    }

    /// Returns the nodes with each after its targets, or the nodes of one cycle.
    pub(crate) fn sort_topologically(&self) -> Result<Vec<u32>, Vec<u32>> {
        #[derive(Clone, Copy, PartialEq)]
        enum Mark {
            Unvisited,
            OnStack,
            Sorted,
        }
        let mut marks = vec![Mark::Unvisited; self.count_nodes() as usize];
        let mut order = Vec::with_capacity(marks.len());
        let mut stack = Vec::new();
        for root in 0..self.count_nodes() {
            if marks[root as usize] == Mark::Unvisited {
                marks[root as usize] = Mark::OnStack;
                stack.push((root, self.get_targets(root).iter()));
            }
            while let Some((node, targets)) = stack.last_mut() {
                let Some(&target) = targets.next() else {
                    marks[*node as usize] = Mark::Sorted;
                    order.push(*node);
                    stack.pop();
                    continue;
                };
                match marks[target as usize] {
                    Mark::Sorted => {}
                    Mark::Unvisited => {
                        marks[target as usize] = Mark::OnStack;
                        stack.push((target, self.get_targets(target).iter()));
                    }
                    Mark::OnStack => {
                        let nodes = stack.iter().map(|frame| frame.0);
                        return Err(nodes.skip_while(|node| *node != target).collect());
                    }
                }
            }
        }
        Ok(order)
    }

    /// Returns the number of nodes that each of `roots` reaches, if every edge leads to a larger index.
    /// One pass over the graph serves 64 roots.
    pub(crate) fn count_descendants(&self, roots: &[u32]) -> Vec<u32> {
        let mut counts = vec![0u32; roots.len()];
        for (roots, counts) in roots.chunks(64).zip(counts.chunks_mut(64)) {
            let mut masks = vec![0u64; self.count_nodes() as usize];
            for (bit, &root) in roots.iter().enumerate() {
                for &target in self.get_targets(root) {
                    masks[target as usize] |= 1 << bit;
                }
            }
            for index in 0..self.count_nodes() {
                let mut mask = masks[index as usize];
                if mask != 0 {
                    for &target in self.get_targets(index) {
                        masks[target as usize] |= mask;
                    }
                }
                while mask != 0 {
                    counts[mask.trailing_zeros() as usize] += 1;
                    mask &= mask - 1;
                }
            }
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_chain_is_sorted_without_recursion() {
        let mut edges = Edges::new();
        let node_count = 500_000;
        for node in 0..node_count {
            edges.push_node((node + 1..node_count).take(1));
        }
        let order = edges.sort_topologically().unwrap();
        assert!(order.into_iter().eq((0..node_count).rev()));
    }
}
