#include "tools/bench/stream_reader.h"

#include <libnbd.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "tools/bench/interruption.h"

namespace ecvol {
namespace {

constexpr uint64_t kRequestSize = 256 * kKiB;
constexpr size_t kQueueDepth = 16;

}  // namespace

Result<double> read_stream(const std::string& uri, const std::filesystem::path& psk_path,
                           const std::stop_token& stop_token) {
  const auto make_read_error = [&] { return make_error(ErrorCode::kUnavailable, "{}: {}", uri, nbd_get_error()); };
  std::vector<uint8_t> buffer(kRequestSize);  // All requests share it.
  const std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> owner(nbd_create(), nbd_close);
  nbd_handle* const handle = owner.get();
  if (!psk_path.empty() &&
      (nbd_set_tls_username(handle, kTlsUserName) < 0 || nbd_set_tls_psk_file(handle, psk_path.c_str()) < 0)) {
    return make_read_error();
  }
  // An nbds:// URI requires TLS.
  const std::string full_uri = psk_path.empty() ? uri : "nbds" + uri.substr(uri.find(':'));
  if (nbd_connect_uri(handle, full_uri.c_str()) < 0) return make_read_error();
  const uint64_t request_count = nbd_get_size(handle) / kRequestSize;
  const TimePoint start_time = get_steady_time();
  std::deque<int64_t> cookies;
  uint64_t completed_count = 0;
  do {
    while (cookies.size() < kQueueDepth) {
      const uint64_t offset = (completed_count + cookies.size()) % request_count * kRequestSize;
      cookies.push_back(nbd_aio_pread(handle, buffer.data(), kRequestSize, offset, {}, 0));
      if (cookies.back() < 0) return make_read_error();
    }
    int result = 0;
    while ((result = nbd_aio_command_completed(handle, cookies.front())) == 0) {
      if (nbd_poll(handle, -1) < 0) return make_read_error();
    }
    if (result < 0) return make_read_error();
    cookies.pop_front();
    ++completed_count;
  } while (!stop_token.stop_requested());
  return static_cast<double>(completed_count * kRequestSize) / to_seconds(get_steady_time() - start_time);
}

}  // namespace ecvol
