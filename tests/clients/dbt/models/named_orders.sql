select o.id, c.name, o.total
from {{ ref('staged_orders') }} o join {{ ref('staged_customers') }} c on c.id = o.customer
