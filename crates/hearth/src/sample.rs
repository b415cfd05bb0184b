//! The sample collection that `devnet up` and `demo` publish. It is embedded in the binary and
//! needs no sandbox, compiler or download.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_collection::{PublishOptions, Publisher, SAMPLE_RELEASE_MESSAGE, load_collection};
use hearth_devnet::Devnet;
use hearth_io::{ClientOptions, build_client};

use crate::context::Context;
use crate::release_status::{WaitArguments, fetch_status};

const BUILD_TIMEOUT_SECONDS: u64 = 300;
/// Holds only the core library's recipe.
pub(crate) const CORE_FILE_NAME: &str = "core.toml";

/// Writes the collection's files into `directory`.
pub(crate) fn write_sample_collection(directory: &Path) -> io::Result<()> {
    let program_directory = directory.join("sources/hello/bin");
    fs_err::create_dir_all(&program_directory)?;
    fs_err::write(
        directory.join(CORE_FILE_NAME),
        include_str!("../sample/core.toml"),
    )?;
    fs_err::write(
        directory.join("packages.toml"),
        include_str!("../sample/packages.toml"),
    )?;
    let program = program_directory.join("hello");
    fs_err::write(&program, include_str!("../sample/sources/hello/bin/hello"))?;
    fs_err::set_permissions(program, PermissionsExt::from_mode(0o755))
}

/// Publishes the collection in `directory` on `stable`, and waits until it is built.
pub(crate) async fn build_sample_collection(
    devnet: &Devnet,
    directory: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let collection = load_collection(directory, directory).await?;
    let http = build_client(&ClientOptions::default())?;
    let genesis = devnet.genesis.clone();
    let key = devnet.publisher_key.clone();
    let options = PublishOptions {
        message: SAMPLE_RELEASE_MESSAGE.to_owned(),
        ..PublishOptions::new("stable".parse()?)
    };
    Publisher::new(http.clone(), genesis, key, Default::default())
        .publish_collection(&collection, &options)
        .await?;
    let client = StatusClient::new(http, &devnet.genesis, &devnet.genesis);
    let query = ReleaseQuery::default();
    let wait = WaitArguments {
        wait: true,
        timeout: Some(BUILD_TIMEOUT_SECONDS),
        ..WaitArguments::default()
    };
    fetch_status(&client, &options.channel, &query, &wait, context)
        .await
        .map(drop)
}
