// Has the replica load the latest solution while the browser loads the other scripts.

const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem("token");
if (token) {
  fetch("/v1/solutions/latest/alarms?allow_stale=true&limit=0", { headers: { Authorization: `Bearer ${token}` } })
    .then((response) => response.text())
    .catch(() => {}); // The page's own reads say what is wrong.
}
