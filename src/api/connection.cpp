#include "api/connection.hpp"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <limits>
#include <tuple>

#include "api/request_head.hpp"

namespace tieline::api {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using beast::error_code;
using namespace std::chrono_literals;

constexpr unsigned http_1_1 = 11;
constexpr std::uint32_t most_header_bytes = 16 << 10;
/// Beast's limit on the head leaves out the fields after a chunked body, and it throws for one of 64 KiB.
constexpr std::size_t read_buffer_bytes = 60 << 10;
constexpr Duration first_request_limit = 10s;
constexpr Duration idle_limit = 120s;
constexpr Duration transfer_limit = 60s;
constexpr Duration linger_limit = 5s;
constexpr Duration presence_period = 2s;
/// A read that has yet to be computed is dropped once its client is known to have left.
constexpr Duration read_presence_period = 100ms;

/// The console is the only page, and it loads nothing from outside and runs no inline script.
std::string content_policy(const std::vector<std::string>& consoles) {
  return fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self' {}; img-src 'self'; "
      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
      fmt::join(consoles, " "));
}

/// A browser asks this before it lets a sibling's console send a token.
Response permit_calls() {
  return {.start = "{}",
          .headers = {{"Access-Control-Allow-Methods", "GET, PUT, POST, DELETE"},
                      {"Access-Control-Allow-Headers", "Authorization"},
                      {"Access-Control-Max-Age", "600"}}};
}

std::string_view view(beast::string_view text) {
  return {text.data(), text.size()};
}

beast::string_view view(std::string_view text) {
  return {text.data(), text.size()};
}

using Head = http::response<http::empty_body>;

/// As text, so that it leaves in one write with a body that is not copied.
std::string text_of(const Head& head) {
  return beast::buffers_to_string(http::fields::writer(head, head.version(), head.result_int()).get());
}

Response out_of_room() {
  return failure(503, "unavailable",
                 fmt::format("this replica is at its limit of {} MiB for such calls under way", most_held_bytes >> 20));
}

bool has_hung_up(int socket) {
  pollfd hung_up{.fd = socket, .events = POLLRDHUP};
  return ::poll(&hung_up, 1, 0) > 0;
}

/// A request may have waited in the socket while this process was paused.
Instant last_received_at(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::steady_clock::now() - std::chrono::milliseconds(info.tcpi_last_data_recv);
}

/// Asks the socket itself, from any thread: after a pause, a request is served before its connection has looked.
std::function<bool()> exact_presence(int socket, std::function<bool()> is_open) {
  const std::shared_ptr<const int> own(new int(::fcntl(socket, F_DUPFD_CLOEXEC, 0)), [](const int* descriptor) {
    ::close(*descriptor);
    delete descriptor;
  });
  return [own, is_open = std::move(is_open)] { return is_open() && !has_hung_up(*own); };
}

template <typename Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(Stream stream, std::shared_ptr<Hub> hub)
      : stream_(std::move(stream)), hub_(std::move(hub)), presence_(stream_.get_executor()) {
    hub_->connections.add(this, [this] { tcp().close(); });
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { hub_->connections.remove(this); }

  void start() {
    if constexpr (std::is_same_v<Stream, beast::tcp_stream>) {
      read_head(first_request_limit);
    } else {
      tcp().expires_after(first_request_limit);
      error_code gone;
      auto done = [self = this->shared_from_this(), client = tcp().socket().remote_endpoint(gone)](error_code error) {
        if (!error) {
          self->read_head(first_request_limit);
        } else if (const auto cause = node::tls_failure(*self->stream_.native_handle(), error)) {
          self->hub_->handshakes->report("client=" + client.address().to_string(), *cause);
        }
      };
      stream_.async_handshake(asio::ssl::stream_base::server, std::move(done));
    }
  }

 private:
  beast::tcp_stream& tcp() { return beast::get_lowest_layer(stream_); }

  /// A completion handler that keeps the connection alive and goes on with `step`.
  auto resume(void (Connection::*step)(error_code)) {
    return [self = this->shared_from_this(), step](error_code error, std::size_t /*bytes*/) { ((*self).*step)(error); };
  }

  void read_head(Duration limit) {
    parser_.emplace();
    parser_->header_limit(most_header_bytes);
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());  // Set once the call is known.
    keep_alive_ = false;
    head_only_ = false;
    target_.clear();
    tcp().expires_after(limit);
    head_bytes_ = 0;
    parse_head();
  }

  // Beast's own limit leaves out the lines that it has taken already.
  void parse_head() {
    error_code error = http::error::need_more;
    if (buffer_.size() > 0) {
      const std::size_t taken = parser_->put(buffer_.data(), error);
      buffer_.consume(taken);
      head_bytes_ += taken;
    }
    const bool goes_on = error == http::error::need_more;
    if (head_bytes_ + (goes_on ? buffer_.size() : 0) > most_header_bytes) {
      unreadable(http::error::header_limit);
    } else if (!goes_on) {
      admit(error);
    } else {
      auto take = [self = this->shared_from_this()](error_code failed, std::size_t bytes) {
        self->buffer_.commit(bytes);
        if (!failed) {
          self->parse_head();
        } else if (failed == asio::error::eof && self->parser_->got_some()) {
          self->unreadable(http::error::partial_message);
        }
      };
      stream_.async_read_some(buffer_.prepare(beast::read_size(buffer_, read_buffer_bytes)), std::move(take));
    }
  }

  [[nodiscard]] Service::Head asked() const {
    const auto& head = parser_->get();
    const auto resumed = head.find("Last-Event-ID");
    return {head_only_ ? "GET" : view(head.method_string()), target_, view(head[http::field::authorization]),
            resumed == head.end() ? std::nullopt : std::optional(std::string(resumed->value()))};
  }

  /// For a request that is not served.
  void answer_at_once(Response response) {
    if (!target_.empty()) {
      hub_->service->turned_away(asked(), response.status);
    }
    write(std::move(response));
  }

  void admit(error_code error) {
    if (error) {
      unreadable(error);
      return;
    }
    hub_->connections.end_call(this);
    const auto& head = parser_->get();
    head_only_ = head.method() == http::verb::head;
    keep_alive_ = head.keep_alive() && parser_->is_done();  // After a refusal, an unread body is in the way.
    target_ = origin_form(view(head.target()));
    const auto is_origin = [&](const std::string& url) { return beast::iequals(url, head[http::field::origin]); };
    console_ = std::ranges::any_of(hub_->consoles, is_origin) ? std::string(head[http::field::origin]) : "";
    if (std::optional<Response> refusal = refusal_of(head)) {
      keep_alive_ = false;  // Where its body ends may be unknown.
      answer_at_once(std::move(*refusal));
      return;
    }
    if (head.method() == http::verb::options && !console_.empty()) {
      answer_at_once(permit_calls());
      return;
    }
    follow(hub_->service->admit(asked()));
  }

  void end_doubt(Response response) {
    if (http::to_status_class(response.status) != http::status_class::successful) {
      answer_at_once(std::move(response));
      return;
    }
    Service::Head head = asked();
    head.was_doubted = true;
    follow(hub_->service->admit(head));
  }

  void follow(Service::Verdict verdict) {
    if (auto* response = std::get_if<Response>(&verdict)) {
      answer_at_once(std::move(*response));
      return;
    }
    if (const auto* ask = std::get_if<Service::Doubted>(&verdict)) {
      (*ask)(await_answer(&Connection::end_doubt));
      return;
    }
    admitted_ = std::get<Service::Admitted>(std::move(verdict));
    if (parser_->content_length().value_or(0) > admitted_.most_body_bytes) {
      unreadable(http::error::body_limit);
      return;
    }
    if (const std::optional<CallKind> kind = admitted_.kind;
        kind && !hub_->connections.begin_call(this, *kind, admitted_.caller)) {
      const Quota quota = hub_->connections.quota(*kind);
      answer_at_once(failure(503, "unavailable",
                             fmt::format("this replica is at its limit of {} {}", quota.most_calls, quota.name)));
      return;
    }
    presence_period_ = admitted_.kind == CallKind::read ? read_presence_period : presence_period;
    parser_->body_limit(admitted_.most_body_bytes);
    tcp().expires_after(transfer_limit);
    if (parser_->is_done()) {
      serve({});
    } else if (beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      outgoing_ = text_of(Head(http::status::continue_, http_1_1));
      asio::async_write(stream_, asio::buffer(outgoing_), resume(&Connection::read_body));
    } else {
      read_body({});
    }
  }

  void read_body(error_code error) {
    if (!error) {
      buffer_.reserve(read_buffer_bytes);  // Beast reads no more at a time than the buffer has room for.
      parser_->eager(true);
      http::async_read_some(stream_, buffer_, *parser_, resume(&Connection::took_body));
    }
  }

  void took_body(error_code error) {
    if (!error && !hub_->connections.hold(this, parser_->get().body().size())) {
      answer_at_once(out_of_room());
    } else if (error || parser_->is_done()) {
      serve(error);
    } else {
      read_body({});
    }
  }

  void unreadable(error_code error) {
    keep_alive_ = false;
    if (error == http::error::header_limit || error == http::error::buffer_overflow) {
      answer_at_once(failure(431, "too_large",
                             fmt::format("the request's head is over the limit of {} bytes", most_header_bytes)));
    } else if (error == http::error::body_limit) {
      answer_at_once(failure(413, "too_large",
                             fmt::format("the body is over this call's limit of {} bytes", admitted_.most_body_bytes)));
    } else if (error != http::error::end_of_stream &&
               error.category() == error_code(http::error::bad_method).category()) {
      answer_at_once(failure(400, "bad_input", "this is not a whole HTTP/1.1 request: " + error.message()));
    }
  }

  void serve(error_code error) {
    if (error) {
      unreadable(error);
      return;
    }
    keep_alive_ = parser_->get().keep_alive();
    if (std::optional<Response> refusal = refusal_of_body(parser_->get().body())) {
      answer_at_once(std::move(*refusal));
      return;
    }
    std::function<bool()> wanted = [weak = this->weak_from_this()] { return !weak.expired(); };
    if (admitted_.kind == CallKind::write) {
      wanted = exact_presence(tcp().socket().native_handle(), std::move(wanted));
    }
    std::exchange(admitted_, {})
        .serve(std::move(parser_->get().body()), std::move(wanted), last_received_at(tcp().socket().native_handle()),
               await_answer());
  }

  /// The answer's maker holds the connection only weakly, so a client that hangs up frees its place at once.
  Respond await_answer(void (Connection::*next)(Response) = &Connection::write) {
    awaiting_ = true;
    check_presence();
    return [loop = hub_->loop.lock(), weak = this->weak_from_this(), next](Response response) {
      asio::post(*loop, [weak, next, response = std::move(response)]() mutable {
        if (const auto self = weak.lock()) {
          self->awaiting_ = false;
          self->presence_.cancel();
          ((*self).*next)(std::move(response));
        }
      });
    };
  }

  void check_presence() {
    presence_.expires_after(presence_period_);
    presence_.async_wait([self = this->shared_from_this()](error_code error) {
      if (!error && self->awaiting_ && !has_hung_up(self->tcp().socket().native_handle())) {
        self->check_presence();
      }
    });
  }

  [[nodiscard]] Head head_of(const Response& response) const {
    Head head(http::int_to_status(response.status), http_1_1);
    head.set(http::field::date, absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", absl::Now(), absl::UTCTimeZone()));
    head.set(http::field::content_type, view(response.content_type));
    head.set(http::field::connection, keep_alive_ ? "keep-alive" : "close");  // An HTTP/1.0 client must be told both.
    head.set(http::field::cache_control, "no-store");
    head.set("X-Content-Type-Options", "nosniff");
    head.set("Referrer-Policy", "no-referrer");
    head.set("Content-Security-Policy", content_policy(hub_->consoles));
    if (!console_.empty()) {
      head.set(http::field::access_control_allow_origin, console_);
    }
    for (const auto& [name, value] : response.headers) {
      head.set(view(name), value);
    }
    if (response.more) {
      head.chunked(chunked_);
    } else {
      head.content_length(response.start.size() + (response.rest ? response.rest->size() : 0));
    }
    return head;
  }

  void write(Response response) {
    const bool first = !response_.more;
    if (!first && !response.more) {
      return;  // A stream that cannot go on breaks off, and its reader resumes at another replica.
    }
    std::string().swap(parser_->get().body());  // Of a request that was refused halfway.
    // What a write has done must be told, and is short.
    const bool is_read = parser_->is_header_done() && parser_->get().method() == http::verb::get && !response.more;
    const bool fits = !is_read || hub_->connections.hold(this, response.start.size(), response.rest);
    response_ = fits ? std::move(response) : out_of_room();
    if (response_.more) {
      keep_alive_ = false;
      chunked_ = parser_->get().version() >= http_1_1;
    }
    const std::string_view rest = response_.rest && !head_only_ ? std::string_view(*response_.rest) : "";
    outgoing_ = first ? text_of(head_of(response_)) : "";
    if (head_only_) {
      response_.more = nullptr;
    } else if (response_.more && chunked_) {
      outgoing_ += beast::buffers_to_string(http::make_chunk(asio::buffer(response_.start)));
    } else {
      outgoing_ += response_.start;
    }
    std::string().swap(response_.start);
    tcp().expires_after(transfer_limit);
    const std::array<asio::const_buffer, 2> pieces{asio::buffer(outgoing_), asio::buffer(rest.data(), rest.size())};
    asio::async_write(stream_, pieces, resume(&Connection::written));
  }

  void written(error_code error) {
    if (error) {
      return;
    }
    if (response_.more) {
      response_.more(await_answer());
      return;
    }
    response_ = {};
    std::string().swap(outgoing_);
    hub_->connections.end_call(this);
    if (keep_alive_) {
      read_head(idle_limit);
      return;
    }
    // Closing on unread bytes resets the connection, and the client would lose the refusal that it is about to read.
    tcp().socket().shutdown(asio::socket_base::shutdown_send, error);
    tcp().expires_after(linger_limit);
    buffer_.clear();
    discard(error);
  }

  void discard(error_code error) {
    if (!error) {
      tcp().async_read_some(buffer_.prepare(read_buffer_bytes), resume(&Connection::discard));
    }
  }

  Stream stream_;
  std::shared_ptr<Hub> hub_;
  asio::steady_timer presence_;  ///< Its wait keeps the connection alive while an answer is in the making.
  beast::flat_buffer buffer_{read_buffer_bytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  std::size_t head_bytes_ = 0;
  std::string console_;  ///< That has made this request, if it is one of this center's.
  std::string target_;   ///< Once the head is whole.
  Service::Admitted admitted_;
  Response response_;
  std::string outgoing_;
  Duration presence_period_ = presence_period;
  bool keep_alive_ = false;
  bool head_only_ = false;
  bool chunked_ = false;
  bool awaiting_ = false;
};

}  // namespace

void serve_connection(asio::ip::tcp::socket socket, const std::shared_ptr<Hub>& hub) {
  error_code ignored;
  std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), ignored);
  beast::tcp_stream stream(std::move(socket));
  if (hub->tls) {
    // Not beast::ssl_stream, which in 1.74 writes nothing when an empty buffer comes before one over 16 kB.
    using Secure = asio::ssl::stream<beast::tcp_stream>;
    std::make_shared<Connection<Secure>>(Secure(std::move(stream), *hub->tls), hub)->start();
  } else {
    std::make_shared<Connection<beast::tcp_stream>>(std::move(stream), hub)->start();
  }
}

}  // namespace tieline::api
