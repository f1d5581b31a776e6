//! `lantern mcp`: serves one tenant to an agent, over the Model Context Protocol.

mod definitions;
mod input;
mod tools;

use anyhow::Result;
use lantern_client::TenantClient;
use rmcp::{
    ErrorData, RoleServer, ServerHandler, ServiceExt,
    model::{
        CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock, CustomRequest,
        CustomResult, ErrorCode, Implementation, ListToolsResult, PaginatedRequestParams,
        ServerCapabilities, ServerConfig,
    },
    service::RequestContext,
};

use crate::{
    definitions::list_tools,
    input::{PARSE_ERROR_METHOD, open_input},
    tools::Tools,
};

/// The flags of `lantern mcp`.
#[derive(clap::Args)]
pub struct McpArguments {
    /// The text fields that `search` reads by default, separated by commas; a token with the scope query cannot look them up [default: all]
    #[arg(long, value_name = "FIELDS", value_delimiter = ',')]
    text: Vec<String>,
}

struct McpServer(Tools);

/// Answers the messages on standard input until that ends.
pub async fn serve_tenant(tenant: TenantClient, arguments: McpArguments) -> Result<()> {
    let server = McpServer(Tools { tenant, default_text_fields: arguments.text });
    server.serve((open_input(), tokio::io::stdout())).await?.waiting().await?;
    Ok(())
}

impl ServerHandler for McpServer {
    fn get_info(&self) -> ServerConfig {
        ServerConfig::new(ServerCapabilities::builder().enable_tools().build())
            .with_server_info(Implementation::new("lantern", env!("CARGO_PKG_VERSION")))
            .with_instructions("A database of rows with JSON fields, and of labelled edges between them. Call `describe` first to learn the fields.")
    }

    async fn list_tools(
        &self,
        _: Option<PaginatedRequestParams>,
        _: RequestContext<RoleServer>,
    ) -> Result<ListToolsResult, ErrorData> {
        Ok(ListToolsResult::with_all_items(list_tools()))
    }

    async fn on_custom_request(
        &self,
        request: CustomRequest,
        _: RequestContext<RoleServer>,
    ) -> Result<CustomResult, ErrorData> {
        let params = request.params.unwrap_or_default();
        Err(match params["message"].as_str().filter(|_| request.method == PARSE_ERROR_METHOD) {
            Some(message) => ErrorData::parse_error(message.to_owned(), None),
            None => ErrorData::new(ErrorCode::METHOD_NOT_FOUND, request.method, None),
        })
    }

    async fn call_tool(
        &self,
        request: CallToolRequestParams,
        _: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        if list_tools().iter().all(|tool| tool.name != request.name) {
            return Err(ErrorData::invalid_params(
                format!("unknown tool {:?}", request.name),
                None,
            ));
        }
        // The model reads the error of a tool, and can correct its arguments.
        let result =
            match self.0.call_tool(&request.name, request.arguments.unwrap_or_default()).await {
                Ok(json) => CallToolResult::success(vec![ContentBlock::text(json)]),
                Err(error) => CallToolResult::error(vec![ContentBlock::text(format!("{error:#}"))]),
            };
        Ok(result.into())
    }
}
