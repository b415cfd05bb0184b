//! Which of the drawn operators to use.

use hearth_core::OperatorId;
use hearth_verify::get_half_points;

/// What an operator can contribute to an action.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Seat {
    /// Its vote is logged and helps.
    Agreed,
    /// Its run is queued or in progress.
    Pending,
    Available,
    /// It dissented, is offline or is overdue.
    Unusable,
}

/// The two clauses of the draw rule.
#[derive(Debug, Clone, Copy)]
pub(super) struct Goal {
    pub threshold: u32,
    pub count_threshold: usize,
}

#[derive(Debug, Default)]
pub(super) struct Selection {
    /// The operators whose votes are still needed.
    pub operators: Vec<OperatorId>,
    /// Whether those votes would meet the goal.
    pub is_sufficient: bool,
}

/// Uses every usable operator of `seats`, which is in draw order, until `goal` would be met.
pub(super) fn select_in_draw_order(
    seats: impl Iterator<Item = (OperatorId, Seat)>,
    goal: Goal,
) -> Selection {
    let mut selection = Selection::default();
    let (mut half_points, mut voucher_count) = (0, 0);
    for (operator, seat) in seats {
        half_points += get_half_points(seat != Seat::Unusable);
        voucher_count += usize::from(seat != Seat::Unusable);
        if matches!(seat, Seat::Pending | Seat::Available) {
            selection.operators.push(operator);
        }
        if half_points >= i64::from(goal.threshold) * get_half_points(true)
            || voucher_count >= goal.count_threshold
        {
            selection.is_sufficient = true;
            break;
        }
    }
    selection
}
