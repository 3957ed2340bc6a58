//! Writes one object, in pieces if it is large.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{MultipartId, ObjectStoreExt, PutPayload, PutPayloadMut};
use tokio::task::JoinHandle;

use super::link::Link;
use super::{PIECE_BYTES, PIECES_IN_FLIGHT};
use crate::backup::archive::Upload;

/// An object that is being written, until it is finished.
pub struct Object {
    link: Arc<Link>,
    path: Path,
    size: u64,
    unsent: PutPayloadMut,
    upload: Option<MultipartId>,
    sent: Vec<PartId>,
    sending: VecDeque<JoinHandle<Result<PartId>>>,
}

impl Object {
    pub fn new(link: Arc<Link>, path: Path) -> Object {
        let (unsent, sent, sending) = Default::default();
        Object { link, path, size: 0, unsent, upload: None, sent, sending }
    }

    fn take_unsent(&mut self) -> PutPayload {
        std::mem::take(&mut self.unsent).freeze()
    }

    async fn send_piece(&mut self) -> Result<()> {
        let (link, path) = (self.link.clone(), self.path.clone());
        let id = match &self.upload {
            Some(id) => id.clone(),
            None => link.persist(&path, || link.store.create_multipart(&path)).await?,
        };
        self.upload = Some(id.clone());
        self.wait_until_sending(PIECES_IN_FLIGHT - 1).await?;
        let (nth, piece) = (self.sent.len() + self.sending.len(), self.take_unsent());
        self.sending.push_back(tokio::spawn(async move {
            link.persist(&path, || link.store.put_part(&path, &id, nth, piece.clone())).await
        }));
        Ok(())
    }

    async fn wait_until_sending(&mut self, most: usize) -> Result<()> {
        while self.sending.len() > most {
            let sent = (&mut self.sending[0]).await;
            self.sending.pop_front();
            self.sent.push(sent??);
        }
        Ok(())
    }

    async fn complete(&self, id: &MultipartId) -> object_store::Result<()> {
        let (store, path) = (&self.link.store, &self.path);
        let Err(error) = store.complete_multipart(path, id, self.sent.clone()).await else {
            return Ok(());
        };
        // It may have been carried out, and its reply lost. No other run writes under a prefix that this one has claimed.
        match store.head(path).await {
            Ok(found) if found.size == self.size => Ok(()),
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(error),
            Err(unknown) => Err(unknown),
        }
    }
}

#[async_trait]
impl Upload for Object {
    async fn push(&mut self, mut bytes: Bytes) -> Result<()> {
        self.size += bytes.len() as u64;
        while !bytes.is_empty() {
            if self.unsent.content_length() == PIECE_BYTES {
                self.send_piece().await?;
            }
            let room = PIECE_BYTES - self.unsent.content_length();
            self.unsent.push(bytes.split_to(room.min(bytes.len())));
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        let Some(id) = self.upload.clone() else {
            let whole = self.take_unsent();
            let put = || self.link.store.put(&self.path, whole.clone());
            return self.link.persist(&self.path, put).await.map(drop);
        };
        self.send_piece().await?;
        self.wait_until_sending(0).await?;
        self.link.persist(&self.path, || self.complete(&id)).await?;
        self.upload = None;
        Ok(())
    }
}

impl Drop for Object {
    /// The pieces of an upload that is given up would stay in the bucket, unseen.
    fn drop(&mut self) {
        self.sending.iter().for_each(JoinHandle::abort);
        if let Some(id) = self.upload.take() {
            let (store, path) = (self.link.store.clone(), self.path.clone());
            tokio::spawn(async move { store.abort_multipart(&path, &id).await });
        }
    }
}
