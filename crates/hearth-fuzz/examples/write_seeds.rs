//! Writes each target's seeds to `DIRECTORY/<target>/`, and prints the targets' names.

fn main() -> std::io::Result<()> {
    let root = std::path::PathBuf::from(
        std::env::args_os()
            .nth(1)
            .expect("usage: write_seeds DIRECTORY"),
    );
    for target in &hearth_fuzz::TARGETS {
        let directory = root.join(target.name);
        std::fs::create_dir_all(&directory)?;
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            std::fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
