//! A bucket's prefix. Release 0.2.0 escaped some of its letters, so an object may be under either spelling.

use std::fmt;
use std::future::ready;
use std::sync::Arc;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

/// The part of `bucket` that has this `prefix`, for a network of this `format`.
pub(crate) fn under_prefix(
    bucket: impl ObjectStore,
    prefix: &str,
    format: u16,
) -> Result<Box<dyn ObjectStore>> {
    let (plain, escaped) = (Path::parse(prefix)?, Path::from(prefix));
    if plain == escaped {
        return Ok(Box::new(PrefixStore::new(bucket, plain)));
    }
    let bucket: Arc<dyn ObjectStore> = Arc::new(bucket);
    let spellings = if format >= sb_protocol::format::since::PLAIN_PREFIXES {
        [plain, escaped]
    } else {
        [escaped, plain]
    };
    let [written, other] = spellings.map(|it| Arc::new(PrefixStore::new(bucket.clone(), it)) as _);
    Ok(Box::new(TwoSpellings { written, other }))
}

/// Writes new objects under one, and reads, lists, replaces and removes under both.
#[derive(Debug, Clone)]
struct TwoSpellings {
    written: Arc<dyn ObjectStore>,
    other: Arc<dyn ObjectStore>,
}

/// The credentials may be good for only one of the two.
fn finds_nothing<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::NotFound { .. } | Error::PermissionDenied { .. }))
}

impl fmt::Display for TwoSpellings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.written)
    }
}

#[async_trait::async_trait]
impl ObjectStore for TwoSpellings {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if self.other.head(path).await.is_ok() {
            let replaced = self.other.put_opts(path, payload.clone(), options.clone()).await;
            if !finds_nothing(&replaced) {
                replaced?;
            }
        }
        self.written.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.written.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let first = self.written.get_opts(path, options.clone()).await;
        if !finds_nothing(&first) {
            return first;
        }
        let second = self.other.get_opts(path, options).await;
        if finds_nothing(&second) { first } else { second }
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let both = self.clone();
        let delete = move |path| {
            let Self { written, other } = both.clone();
            async move {
                let deleted = other.delete(&path).await;
                if !finds_nothing(&deleted) {
                    deleted?;
                }
                written.delete(&path).await.map(|()| path)
            }
        };
        paths.and_then(delete).boxed()
    }

    /// An object that is under both comes twice, and last as it would be read.
    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.other
            .list(folder)
            .filter(|it| ready(!finds_nothing(it)))
            .chain(self.written.list(folder))
            .boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(Error::NotSupported { source: "nothing lists folders".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "nothing copies within a bucket".into() })
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn what_another_tool_has_copied_to_a_prefix_is_found_whatever_its_letters() {
        let mut missed = Vec::new();
        for (prefix, format) in
            ["plain/one", "café", "a~b", "100%"].into_iter().flat_map(|it| [(it, 9), (it, 10)])
        {
            let bucket = InMemory::new();
            bucket.put(&Path::parse(format!("{prefix}/object")).unwrap(), "bytes".into()).await.unwrap();
            if under_prefix(bucket, prefix, format).unwrap().head(&"object".into()).await.is_err() {
                missed.push(prefix);
            }
        }
        assert!(missed.is_empty(), "nothing is found under {missed:?}");
    }

    #[tokio::test]
    async fn what_is_mended_after_the_switch_is_mended_for_a_reader_that_knows_no_format() {
        let bucket: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let [before, after] = [9, 10].map(|format| under_prefix(bucket.clone(), "a~b", format).unwrap());
        before.put(&"object".into(), "bad".into()).await.unwrap();
        after.put(&"object".into(), "new".into()).await.unwrap();
        assert_eq!(before.get_range(&"object".into(), 0..3).await.unwrap(), "new");
    }

    #[tokio::test]
    async fn what_was_stored_before_the_switch_is_read_listed_and_removed_after_it() {
        let bucket: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let [before, after] = [9, 10].map(|format| under_prefix(bucket.clone(), "a~b", format).unwrap());
        let names = async |store: &dyn ObjectStore| -> Vec<String> {
            store.list(None).map_ok(|it| it.location.into()).try_collect().await.unwrap()
        };
        before.put(&"old".into(), "one".into()).await.unwrap();
        after.put(&"new".into(), "two".into()).await.unwrap();

        assert_eq!(names(&bucket).await, ["a%7Eb/old", "a~b/new"]);
        assert_eq!(names(&after).await, ["old", "new"]);
        assert_eq!(after.get_range(&"old".into(), 1..3).await.unwrap(), "ne");
        for name in ["old", "new"] {
            after.delete(&name.into()).await.unwrap();
        }
        assert_eq!(names(&bucket).await, [""; 0]);
    }
}
