# log/accept_data_loss_not_propagated

Found by an independent model-run test of the operator's tools. One replica continued, and the others kept waiting for
an operator.

The cause, the fix and the test are those of
[log/accept_data_loss_not_passed_on](accept_data_loss_not_passed_on.md).
