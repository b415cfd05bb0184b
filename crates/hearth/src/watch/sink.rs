//! Delivers notifications.

use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use hearth_io::hint::escape_control_characters;
use hearth_io::{HttpClient, HttpUrl};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncWriteExt;

use super::state::Notification;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) enum Sink {
    Stdout { is_json: bool },
    Command(String),
    Webhook(HttpClient, HttpUrl),
}

impl Sink {
    /// After an error the receiver may or may not have `notification`.
    pub(crate) async fn deliver_notification(
        &self,
        notification: &Notification,
    ) -> anyhow::Result<()> {
        let json = serde_json::to_string(notification)?;
        match self {
            Self::Stdout { is_json } => {
                let text = if *is_json {
                    crate::context::escape_json(&json)
                } else {
                    escape_control_characters(&notification.text)
                };
                Ok(writeln!(std::io::stdout(), "{text}")?)
            }
            Self::Command(command) => run_command(command, json + "\n", &notification.text).await,
            Self::Webhook(http, url) => {
                let request = http
                    .post(url)
                    .header("content-type", "application/json")
                    .timeout(DELIVERY_TIMEOUT)
                    .body(json);
                // The path of a webhook is often its secret.
                let result = request.send().await.map_err(reqwest::Error::without_url);
                let status = result.context("cannot reach the webhook")?.status();
                ensure!(status.is_success(), "the webhook answered {status}");
                Ok(())
            }
        }
    }
}

async fn run_command(command: &str, input: String, text: &str) -> anyhow::Result<()> {
    let mut child = tokio::process::Command::new("/bin/sh")
        .args(["-c", command])
        .env("HEARTH_NOTIFICATION_TEXT", text)
        .stdin(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot start --command")?;
    let mut stdin = child.stdin.take().expect("stdin is piped");
    let wait_for_exit = async {
        // A command need not read its input.
        let _ = stdin.write_all(input.as_bytes()).await;
        drop(stdin);
        child.wait().await
    };
    let Ok(status) = tokio::time::timeout(DELIVERY_TIMEOUT, wait_for_exit).await else {
        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process_group(pid, Signal::KILL)?;
        }
        anyhow::bail!("--command did not exit within {DELIVERY_TIMEOUT:?}");
    };
    let status = status?;
    ensure!(status.success(), "--command failed with {status}");
    Ok(())
}
