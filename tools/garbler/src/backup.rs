//! A backup's folder, which must be refused or give exactly what was put in it.

use std::{fs, sync::Arc};

use crate::archive::{Archive, Folder, Manifest};
use crate::cluster::Machines;
use crate::disk::{Files, new_folder};

const ROWS: &[u8] = b"1\tone\n2\t\\N\n";

pub struct Backup {
    /// The manifest, and then the one part.
    files: Files<String>,
    meaning: String,
}

impl Backup {
    pub fn new() -> Self {
        Machines::new().run(Self::write()).expect("the folder has room")
    }

    async fn write() -> anyhow::Result<Self> {
        let folder = new_folder();
        let archive = Archive::create(Arc::new(Folder(folder.path().into())), true).await?;
        let mut part = archive.write("public.t")?;
        part.push(ROWS).await?;
        let manifest = Manifest {
            position: 12,
            made_by: "0.1.0".into(),
            tables: vec!["public.t".into()],
            parts: vec![part.finish().await?],
            statements: vec!["SELECT setval('s', 3)".into()],
            image: "00ff".into(),
        };
        let meaning = serde_json::to_string(&manifest)?;
        let names = ["manifest.json".to_owned(), manifest.parts[0].file.clone()];
        archive.seal(manifest).await?;
        let read = |name| Ok((String::clone(name), fs::read(folder.path().join(name))?));
        Ok(Self { files: names.iter().map(read).collect::<anyhow::Result<_>>()?, meaning })
    }

    pub fn manifest(&self) -> &[u8] {
        &self.files[0].1
    }

    /// Reads a copy to which `damage` was done.
    pub fn check(&self, damage: impl FnOnce(&mut Files<String>)) {
        let (folder, mut files) = (new_folder(), self.files.clone());
        damage(&mut files);
        for (name, bytes) in &files {
            fs::write(folder.path().join(name), bytes).expect("the folder has room");
        }
        let found = Machines::new().run(async {
            let (archive, manifest) = Archive::open(Arc::new(Folder(folder.path().into()))).await?;
            let meaning = serde_json::to_string(&manifest)?;
            assert_eq!(meaning, self.meaning, "damage to the manifest was taken for data");
            let mut rows = Vec::new();
            let take = async |bytes| {
                rows.extend(bytes);
                Ok(())
            };
            archive.read(&manifest.parts[0], take).await.map(|()| rows)
        });
        match found {
            Ok(rows) => assert_eq!(rows, ROWS, "damage to a part was taken for data"),
            Err(error) => assert!(files != self.files, "a sound backup was refused: {error}"),
        }
    }
}
