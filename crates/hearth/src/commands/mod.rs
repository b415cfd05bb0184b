//! One module per command. Each has a clap `Arguments` type, whose doc comment is the help text,
//! and `fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()>`.

mod audit;
mod backup;
mod build;
mod builder;
mod challenge;
mod completions;
mod dashboard;
mod debian;
mod debian_follow;
mod demo;
mod devnet;
mod diff;
mod disputes;
mod env;
mod export;
mod export_oci;
mod fleet;
mod fsck;
mod gc;
mod hash;
mod import;
mod import_language;
mod info;
mod init;
mod install;
mod key;
mod launch;
mod link;
mod list;
mod logs;
mod network;
mod node;
mod operator;
mod operator_join;
mod pin;
mod policy;
mod promote;
mod proposal;
mod publish;
mod recovery;
mod remove;
mod replica;
mod review;
mod rollback;
mod roster;
mod run;
mod search;
mod serve;
mod share;
mod shell;
mod status;
mod sync;
mod upgrade;
mod verify;
mod watch;
mod why;
mod yank;

use crate::context::Context;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub(crate) enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub(crate) fn run(self, context: &Context) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments, context),)*
                }
            }
        }
    };
}

// The help lists the commands in this order.
define_commands! {
    // For everyone.
    Demo => demo,
    Devnet => devnet,

    // For developers.
    Init => init,
    Search => search,
    Info => info,
    Install => install,
    Run => run,
    Launch => launch,
    Env => env,
    Shell => shell,
    Link => link,
    List => list,
    Upgrade => upgrade,
    Pin => pin,
    Sync => sync,
    Remove => remove,
    Rollback => rollback,
    Gc => gc,
    Share => share,
    Verify => verify,
    Serve => serve,
    Policy => policy,
    Hash => hash,

    // For auditors.
    Why => why,
    Audit => audit,
    Challenge => challenge,
    Export => export,
    Debian => debian,

    // For maintainers.
    Import => import,
    Build => build,
    Review => review,
    Publish => publish,
    Promote => promote,
    Yank => yank,
    Status => status,
    Disputes => disputes,
    Diff => diff,
    Logs => logs,
    Dashboard => dashboard,

    // For curators.
    Network => network,
    Roster => roster,
    Proposal => proposal,

    // For operators.
    Key => key,
    Operator => operator,
    Node => node,
    Builder => builder,
    Fleet => fleet,
    Watch => watch,
    Fsck => fsck,
    Replica => replica,

    // For shells.
    Completions => completions,
}

impl Command {
    /// Whether the command serves until a signal, and logs as it does.
    pub(crate) fn is_server(&self) -> bool {
        matches!(
            self,
            Self::Node(_) | Self::Dashboard(_) | Self::Serve(_) | Self::Watch(_)
        )
    }
}
