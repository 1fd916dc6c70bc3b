#include "cli/client.hpp"

#include <curl/curl.h>
#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/name_lookup.hpp"
#include "node/identity/certificates.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {
namespace {

constexpr long connect_timeout_ms = 3000;
/// A replica sends a heartbeat every few seconds, so a stream this quiet comes from a paused or unreachable one.
constexpr long longest_silence_s = 15;
/// No replica gives these.
constexpr int bad_gateway = 502;
constexpr int gateway_timeout = 504;

using Sink = std::function<bool(std::string_view)>;

std::size_t pass_to_sink(char* data, std::size_t size, std::size_t count, void* sink) {
  return (*static_cast<Sink*>(sink))(std::string_view(data, size * count)) ? size * count : 0;
}

CURL* open_handle() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURL* handle = curl_easy_init();
  check(started == CURLE_OK && handle != nullptr, "libcurl starts");
  return handle;
}

int status_of(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return static_cast<int>(status);
}

using List = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

/// Empty for a malformed URL, which the call itself reports.
std::string part_of(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_GUESS_SCHEME);
  curl_url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT);
  const std::unique_ptr<char, decltype(&curl_free)> owned(text, curl_free);
  return text == nullptr ? "" : text;
}

/// What the operator has retired, and what the replicas on this machine have seen. It may change while a command runs.
std::string newer_certificates(const std::filesystem::path& keys) {
  std::string pem = read_file_if_there(node::retirements_file(keys));
  for (std::uint32_t index = 0; std::filesystem::exists(node::certificate_file(keys, index)); ++index) {
    pem += read_file_if_there(node::peers_file(keys, index));
  }
  return pem;
}

/// Runs between the handshake and the request, so that a retired key is sent nothing.
struct Inspection {
  CURL* handle = nullptr;
  const Endpoint* endpoint = nullptr;
  std::string refusal;
};

int inspect(void* argument, char* /*peer*/, char* /*local*/, int /*peer_port*/, int /*local_port*/) {
  constexpr std::string_view label = "Cert:";
  Inspection& inspection = *static_cast<Inspection*>(argument);
  curl_certinfo* chain = nullptr;
  curl_easy_getinfo(inspection.handle, CURLINFO_CERTINFO, &chain);
  // There is none without a handshake: in plain HTTP, or on a connection that has passed before.
  for (const curl_slist* field = chain->num_of_certs > 0 ? chain->certinfo[0] : nullptr; field != nullptr;
       field = field->next) {
    try {
      if (const std::string_view text = field->data;
          text.starts_with(label) &&
          node::is_outdated(text.substr(label.size()), newer_certificates(inspection.endpoint->keys))) {
        inspection.refusal = "its certificate is retired, since its center has issued a newer one";
      }
    } catch (const std::exception& error) {
      inspection.refusal = error.what();
    }
  }
  return inspection.refusal.empty() ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
}

struct Transfer {
  CURLM* multi = nullptr;  ///< It keeps the connection between calls.
  CURL* handle = nullptr;
  std::stop_token stop;
};

/// As curl_easy_perform, which no other thread can interrupt.
CURLcode run(const Transfer& transfer) {
  constexpr int longest_poll_ms = 1000;
  const std::stop_callback wake(transfer.stop, [&] { curl_multi_wakeup(transfer.multi); });
  check(curl_multi_add_handle(transfer.multi, transfer.handle) == CURLM_OK, "libcurl takes a call");
  int count = 0;
  while (!transfer.stop.stop_requested() && curl_multi_perform(transfer.multi, &count) == CURLM_OK && count > 0) {
    curl_multi_poll(transfer.multi, nullptr, 0, longest_poll_ms, nullptr);
  }
  const CURLMsg* ended = curl_multi_info_read(transfer.multi, &count);
  const CURLcode result = ended == nullptr ? CURLE_ABORTED_BY_CALLBACK : ended->data.result;
  curl_multi_remove_handle(transfer.multi, transfer.handle);
  return result;
}

/// Makes the call whose own options are set. Gives the cause if it broke off.
std::optional<std::string> perform(const Transfer& transfer, const Endpoint& endpoint, std::string_view path,
                                   std::vector<std::string> headers, Sink sink) {
  CURL* handle = transfer.handle;
  if (!endpoint.token.empty()) {
    headers.push_back("Authorization: Bearer " + endpoint.token);
  }
  headers.emplace_back("Expect:");  // Waiting for "100 Continue" would cost a round trip.
  List list(nullptr, curl_slist_free_all);
  for (const std::string& header : headers) {
    list.reset(curl_slist_append(list.release(), header.c_str()));
  }
  const std::string url = endpoint.url.substr(0, endpoint.url.find_last_not_of('/') + 1).append(path);
  // libcurl would count its own lookup in the call's time limits, which are meant for the replica.
  const std::string host = part_of(url, CURLUPART_HOST);
  List resolved(nullptr, curl_slist_free_all);
  if (!host.empty() && !host.starts_with('[')) {
    const NameLookup found = look_up(host);
    if (found.addresses.empty()) {
      return fmt::format("{}: cannot resolve {}: {}", endpoint.url, host, found.failure);
    }
    const std::string entry =
        fmt::format("{}:{}:{}", host, part_of(url, CURLUPART_PORT), fmt::join(found.addresses, ","));
    resolved.reset(curl_slist_append(nullptr, entry.c_str()));
  }
  std::array<char, CURL_ERROR_SIZE> error{};
  curl_easy_setopt(handle, CURLOPT_RESOLVE, resolved.get());
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");  // A proxy from the environment would see the token and the model.
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, connect_timeout_ms);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, list.get());
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, pass_to_sink);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &sink);
  if (std::string pem = endpoint.authority_pem; !pem.empty()) {
    curl_blob authority{pem.data(), pem.size(), CURL_BLOB_COPY};
    curl_easy_setopt(handle, CURLOPT_CAINFO_BLOB, &authority);
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  Inspection inspection{.handle = handle, .endpoint = &endpoint};
  if (!endpoint.keys.empty()) {
    curl_easy_setopt(handle, CURLOPT_CERTINFO, 1L);
    curl_easy_setopt(handle, CURLOPT_SSL_SESSIONID_CACHE, 0L);  // Every connection shows its certificate anew.
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, inspect);
    curl_easy_setopt(handle, CURLOPT_PREREQDATA, &inspection);
  }
  const CURLcode result = run(transfer);
  const int status = status_of(handle);
  if (status == 0) {
    doubt_addresses_of(host);
  }
  if (!inspection.refusal.empty()) {
    return fmt::format("{}: {}", endpoint.url, inspection.refusal);
  }
  if (status == bad_gateway || status == gateway_timeout) {
    return fmt::format("{}: its proxy got no answer from the replica (HTTP status {})", endpoint.url, status);
  }
  if (result == CURLE_OK) {
    return std::nullopt;
  }
  return fmt::format("{}: {}", endpoint.url, error.front() != 0 ? error.data() : curl_easy_strerror(result));
}

Response exchange(const Transfer& transfer, const Endpoint& endpoint, std::string_view path,
                  std::vector<std::string> headers, Client::Timeout timeout) {
  CURL* handle = transfer.handle;
  std::string body;
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
  std::optional<std::string> failure =
      perform(transfer, endpoint, path, std::move(headers), [&](std::string_view part) {
        body += part;
        return true;
      });
  Response response = failure ? Response{0, std::move(*failure)} : Response{status_of(handle), std::move(body)};
  curl_easy_reset(handle);
  return response;
}

}  // namespace

std::string Response::message() const {
  if (status == 0) {
    return body;
  }
  const nlohmann::json error = nlohmann::json::parse(body, nullptr, false);
  return error.is_object() && error.contains("message") && error["message"].is_string()
             ? error["message"].get<std::string>()
             : fmt::format("HTTP status {}", status);
}

bool Response::is_one_replicas_word() const {
  return status == 401 || (status == 400 && nlohmann::json::parse(body, nullptr, false).contains("ask_sibling"));
}

Client::Client(Endpoint endpoint)
    : endpoint_(std::move(endpoint)),
      handle_(open_handle(), curl_easy_cleanup),
      multi_(curl_multi_init(), [](void* multi) { curl_multi_cleanup(multi); }) {}

Response Client::get(std::string_view path, Timeout timeout, const std::stop_token& stop) {
  return exchange({multi_.get(), handle_.get(), stop}, endpoint_, path, {}, timeout);
}

Response Client::send(const char* method, std::string_view path, std::string_view content_type, std::string_view body,
                      Timeout timeout) {
  curl_easy_setopt(handle_.get(), CURLOPT_CUSTOMREQUEST, method);
  curl_easy_setopt(handle_.get(), CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  curl_easy_setopt(handle_.get(), CURLOPT_POSTFIELDS, body.empty() ? "" : body.data());
  return exchange({multi_.get(), handle_.get()}, endpoint_, path, {fmt::format("Content-Type: {}", content_type)},
                  timeout);
}

Response Client::follow(std::string_view path, std::optional<std::string> last_event_id,
                        const std::function<bool(std::string_view)>& line) {
  CURL* handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, longest_silence_s);
  std::vector<std::string> headers;
  if (last_event_id) {
    headers.push_back("Last-Event-ID: " + *last_event_id);
  }
  std::string unread;
  bool wanted = true;
  const auto split_lines = [&](std::string_view part) {
    unread += part;
    const bool stream = status_of(handle) == 200;
    for (std::size_t end = 0; stream && wanted && (end = unread.find('\n')) != std::string::npos;) {
      wanted = line(std::string_view(unread).substr(0, end));
      unread.erase(0, end + 1);
    }
    return wanted;
  };
  std::optional<std::string> failure =
      perform({multi_.get(), handle}, endpoint_, path, std::move(headers), split_lines);
  Response response{status_of(handle), std::move(unread)};
  if (wanted && (failure || response.ok())) {
    response = {0, failure.value_or(endpoint_.url + " ended the stream")};
  }
  curl_easy_reset(handle);
  return response;
}

std::string escape(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  check(escaped != nullptr, "there is memory for a parameter");
  return escaped.get();
}

}  // namespace tieline::cli
