//! Prints the commit latency, throughput and failover time of five replicas in one process.

#[allow(dead_code)]
#[path = "../tests/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    println!(
        "{name}: p50 {:?}, p99 {:?}",
        samples[samples.len() / 2],
        samples[samples.len() * 99 / 100]
    );
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let start = Instant::now();
    let mut group = support::Group::start(5);
    let leader_id = group.wait_for_leader().await;
    println!("first leader: {:?}", start.elapsed());
    let leader = &group.replicas[&leader_id].consensus;
    let follower = &group.replicas[&((leader_id + 1) % 5)].consensus;
    let mut commits = Vec::new();
    let mut follower_applies = Vec::new();
    let mut barriers = Vec::new();
    for _ in 0..500 {
        let start = Instant::now();
        let index = leader.propose(vec![0; 200].into()).await?.index;
        commits.push(start.elapsed());
        while follower.get_applied_index() < index {
            tokio::task::yield_now().await;
        }
        follower_applies.push(start.elapsed());
        let start = Instant::now();
        follower.wait_for_read_barrier().await?;
        barriers.push(start.elapsed());
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    print_percentiles("commit", commits);
    print_percentiles("applied on a follower", follower_applies);
    print_percentiles("read barrier on a follower", barriers);
    for (command_bytes, writer_count, round_count) in [(200, 1000, 100), (64 << 10, 32, 50)] {
        let start = Instant::now();
        let command = Bytes::from(vec![0; command_bytes]);
        let write = async |_| {
            for _ in 0..round_count {
                leader.propose(command.clone()).await?;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all((0..writer_count).map(write)).await?;
        let rate = f64::from(writer_count * round_count) / start.elapsed().as_secs_f64();
        println!(
            "{writer_count} writers of {command_bytes} bytes: {rate:.0} commands/s, {:.1} MB/s",
            rate * command_bytes as f64 / 1e6
        );
    }
    let replica = &group.replicas[&leader_id];
    println!(
        "applied {} commands, at most {} in one batch",
        replica.commands.lock().len(),
        replica.max_batch_length.load(Relaxed)
    );
    let start = Instant::now();
    group.stop_replica(leader_id).await?;
    group.commit("after failover").await;
    println!("failover: {:?}", start.elapsed());
    Ok(())
}
