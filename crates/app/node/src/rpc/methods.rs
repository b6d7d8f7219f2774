//! Serves every method of the API.

use std::{sync::Arc, time::Instant};

use jsonrpsee::{RpcModule, types::ErrorObjectOwned};
use sb_client::{
    ApiError, Method,
    api::{self, MethodVisitor, SendAndWait, SendBundle, SendBundles},
};

use super::{
    session::{Session, parse},
    subscriptions,
};

/// All methods and subscriptions, and `rpc.discover`.
pub(super) fn all() -> RpcModule<()> {
    let mut module = Module(RpcModule::new(()));
    api::each_method(&mut module);
    module.add_discovery();
    subscriptions::register(&mut module.0);
    module.0
}

struct Module(RpcModule<()>);

impl Module {
    fn add_discovery(&mut self) {
        let document = Arc::new(api::openrpc());
        let added = self.0.register_async_method("rpc.discover", move |_, _, extensions| {
            let document = document.clone();
            async move {
                let session = Session::of(&extensions);
                let _charge = session.admit()?;
                session.long_json(false, async { Ok(document) }).await.map_err(ErrorObjectOwned::from)
            }
        });
        added.expect("no two methods share a name");
    }
}

impl MethodVisitor for Module {
    fn visit<M: Method>(&mut self) {
        let added = self.0.register_async_method(M::NAME, |params, _, extensions| async move {
            let session = Session::of(&extensions);
            let _charge = session.admit()?;
            if [SendBundle::NAME, SendAndWait::NAME, SendBundles::NAME].contains(&M::NAME) {
                session
                    .bridge_handle
                    .shedder
                    .admit(params.len_bytes(), Instant::now())
                    .map_err(ApiError::from)?;
            }
            let call: M = parse(&params)?;
            drop(params);
            session.call_for_json(call).await.map_err(ErrorObjectOwned::from)
        });
        added.expect("no two methods share a name");
    }
}
