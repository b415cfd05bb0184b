//! Which of the drawn operators to use. Skipping one costs half a point of score, which a further
//! half build must make up, so the choice is the cheapest set that still passes the draw rule.

use hearth_core::OperatorId;
use hearth_verify::get_half_points;

/// How many deadlines are tried between the cheapest set's finish and the due time.
const MAX_DEADLINE_COUNT: usize = 8;

/// What an operator can contribute to an action.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Seat {
    /// Its vote is logged and helps.
    Agreed,
    /// A vote that costs `price` builds would be logged `finish_ms` from now.
    Open { price: f32, finish_ms: f32 },
    /// It dissented, is offline or is overdue.
    Unusable,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Goal {
    /// The two clauses of the draw rule.
    pub threshold: u32,
    pub count_threshold: usize,
    /// At most this many seats cost less than one build.
    pub discounted_count: usize,
    /// Each millisecond after `due_ms` from now costs `lateness_price` builds.
    pub due_ms: f32,
    pub lateness_price: f32,
    /// How far the search may go beyond the shortest prefix that passes.
    pub max_extra_length: usize,
}

impl Goal {
    /// Returns how many of the first `length` operators must vouch.
    fn count_required(&self, length: usize) -> usize {
        let (gain, loss) = (get_half_points(true), -get_half_points(false));
        let half_points = i64::from(self.threshold) * gain + length as i64 * loss;
        (half_points as usize)
            .div_ceil((gain + loss) as usize)
            .min(self.count_threshold)
    }
}

#[derive(Debug, Default)]
pub(super) struct Selection {
    /// The operators whose votes are still needed.
    pub operators: Vec<OperatorId>,
    /// Whether those votes would meet the goal.
    pub is_sufficient: bool,
    /// When the last of them would be logged.
    pub finish_ms: f32,
    price: f32,
}

/// The seats in draw order, each computed when it is first needed.
struct Seats<I> {
    source: I,
    known: Vec<(OperatorId, Seat)>,
}

impl<I: Iterator<Item = (OperatorId, Seat)>> Seats<I> {
    fn get_seat(&mut self, index: usize) -> Option<Seat> {
        if index == self.known.len() {
            self.known.push(self.source.next()?);
        }
        Some(self.known[index].1)
    }

    fn create_selection(
        &self,
        indexes: impl Iterator<Item = usize>,
        is_sufficient: bool,
    ) -> Selection {
        let mut selection = Selection {
            is_sufficient,
            ..Selection::default()
        };
        for (operator, seat) in indexes.map(|index| self.known[index]) {
            if let Seat::Open { price, finish_ms } = seat {
                selection.operators.push(operator);
                selection.finish_ms = selection.finish_ms.max(finish_ms);
                selection.price += price;
            }
        }
        selection
    }

    /// Uses every usable operator until `goal` would be met.
    fn select_in_draw_order(&mut self, goal: &Goal) -> Selection {
        let (mut length, mut usable_count) = (0, 0);
        while usable_count < goal.count_required(length)
            && let Some(seat) = self.get_seat(length)
        {
            length += 1;
            usable_count += usize::from(seat != Seat::Unusable);
        }
        self.create_selection(0..length, usable_count >= goal.count_required(length))
    }

    /// Returns the cheapest passing set, within the first `max_length` seats, that finishes before
    /// `deadline_ms` and costs less than `max_price`.
    fn select_cheapest(
        &mut self,
        goal: &Goal,
        max_length: usize,
        deadline_ms: f32,
        mut max_price: f32,
    ) -> Option<Selection> {
        let mut offers: Vec<(f32, usize)> = Vec::with_capacity(max_length);
        let mut best = None;
        for index in 0..max_length {
            let required_count = goal.count_required(index + 1);
            if required_count as f32 - goal.discounted_count as f32 >= max_price {
                break;
            }
            let price = match self.get_seat(index) {
                Some(Seat::Agreed) => 0.0,
                Some(Seat::Open { price, finish_ms }) if finish_ms <= deadline_ms => price,
                Some(_) => continue,
                None => break,
            };
            offers.insert(
                offers.partition_point(|offer| offer.0 <= price),
                (price, index),
            );
            let total = offers
                .get(..required_count)
                .map(|chosen| chosen.iter().map(|offer| offer.0).sum::<f32>());
            if let Some(total) = total.filter(|total| *total < max_price) {
                (max_price, best) = (total, Some((index, required_count)));
            }
        }
        let (last_index, required_count) = best?;
        let indexes = offers
            .iter()
            .map(|offer| offer.1)
            .filter(|&index| index <= last_index);
        Some(self.create_selection(indexes.take(required_count), true))
    }
}

/// Returns the set with the least price, lateness included. If none passes, it returns every usable
/// operator. `seats` is in draw order.
pub(super) fn select_operators(
    seats: impl Iterator<Item = (OperatorId, Seat)>,
    goal: &Goal,
) -> Selection {
    let mut seats = Seats {
        source: seats,
        known: Vec::with_capacity(4 * goal.threshold as usize),
    };
    let mut best = seats.select_in_draw_order(goal);
    if !best.is_sufficient || goal.max_extra_length == 0 {
        return best;
    }
    let max_length = seats.known.len() + goal.max_extra_length;
    let compute_total = |selection: &Selection| {
        selection.price + goal.lateness_price * (selection.finish_ms - goal.due_ms).max(0.0)
    };
    let mut deadline_ms = f32::INFINITY;
    for _ in 0..MAX_DEADLINE_COUNT {
        let Some(selection) =
            seats.select_cheapest(goal, max_length, deadline_ms, compute_total(&best) + 0.01)
        else {
            break;
        };
        let lateness_ms = selection.finish_ms - goal.due_ms;
        deadline_ms = selection.finish_ms
            - (0.25 * lateness_ms)
                .min(0.12 * selection.finish_ms)
                .max(1.0);
        if compute_total(&selection) < compute_total(&best) {
            best = selection;
        }
        if lateness_ms * goal.lateness_price < 0.5 {
            break;
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOAL: Goal = Goal {
        threshold: 3,
        count_threshold: 41,
        discounted_count: 1,
        due_ms: 1_000.0,
        lateness_price: 0.001,
        max_extra_length: 20,
    };
    const IDLE: Seat = Seat::Open {
        price: 1.0,
        finish_ms: 100.0,
    };

    fn select(first_seat: Seat, goal: &Goal) -> Vec<u32> {
        let seats = [first_seat].into_iter().chain([IDLE; 30]);
        let selection = select_operators((0..).map(OperatorId).zip(seats), goal);
        let mut ids: Vec<_> = selection
            .operators
            .iter()
            .map(|operator| operator.0)
            .collect();
        ids.sort_unstable();
        ids
    }

    #[test]
    fn an_operator_is_skipped_only_if_that_is_worth_the_extra_build() {
        assert_eq!(select(Seat::Agreed, &GOAL), [1, 2]);
        assert_eq!(select(Seat::Unusable, &GOAL), [1, 2, 3, 4]);
        assert_eq!(
            select(
                Seat::Open {
                    price: 1.9,
                    finish_ms: 100.0
                },
                &GOAL
            ),
            [0, 1, 2]
        );
        assert_eq!(
            select(
                Seat::Open {
                    price: 2.1,
                    finish_ms: 100.0
                },
                &GOAL
            ),
            [1, 2, 3, 4]
        );
        assert_eq!(
            select(
                Seat::Open {
                    price: 1.0,
                    finish_ms: 1_900.0
                },
                &GOAL
            ),
            [0, 1, 2]
        );
        assert_eq!(
            select(
                Seat::Open {
                    price: 1.0,
                    finish_ms: 2_100.0
                },
                &GOAL
            ),
            [1, 2, 3, 4]
        );
    }

    #[test]
    fn the_count_clause_makes_skipping_free() {
        let goal = Goal {
            count_threshold: 3,
            ..GOAL
        };
        assert_eq!(
            select(
                Seat::Open {
                    price: 1.1,
                    finish_ms: 100.0
                },
                &goal
            ),
            [1, 2, 3]
        );
    }
}
